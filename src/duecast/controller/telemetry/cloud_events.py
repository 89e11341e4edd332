"""Events in the JSON format of CloudEvents 1.0, for the stream and for webhooks."""

import msgspec

from duecast.model.events import Event
from duecast.model.units import as_datetime

CONTENT_TYPE = "application/cloudevents+json"


def encode(event: Event, ledger_prefix: str) -> bytes:
    """Source and id name an event for good: neither depends on which controller tells of it."""
    subject = event.request or event.site or "/".join(event.link or ())
    envelope = {
        "specversion": "1.0",
        "id": event.id,
        "source": f"/{ledger_prefix.strip('/')}",
        "type": f"duecast.{event.kind}",
        "time": as_datetime(event.at_s),
        "datacontenttype": "application/json",
        "data": event,
    }
    return msgspec.json.encode(envelope | ({"subject": subject} if subject else {}))
