"""Reads what people type: places, times, lists of sites, labels. Each error names the option at fault."""

import math
import re
from collections.abc import Collection, Iterable
from datetime import UTC, datetime, time, timedelta

from duecast.model.dataset import NAME_PATTERN
from duecast.model.errors import Invalid
from duecast.model.topology import Topology
from duecast.model.units import as_datetime, parse_duration_s


def read_place(text: str) -> tuple[str, str]:
    site, _, path = text.partition(":")
    if not re.fullmatch(NAME_PATTERN, site) or not path:
        raise Invalid("SITE:PATH", f"cannot read {text!r}; write it like ams:/data/checkpoint")
    return site, path


def read_name(text: str, field: str) -> str:
    if not re.fullmatch(NAME_PATTERN, text):
        raise Invalid(
            field, f"{text!r} must be at most 63 letters, digits, '.', '_' and '-', starting with a letter or a digit"
        )
    return text


def read_time(text: str, field: str, now: datetime) -> datetime:
    """RFC 3339, `+2h` from now, or `14:00` for the next such time of day. UTC unless it names a zone."""
    try:
        if text.startswith("+"):
            return now + timedelta(seconds=parse_duration_s(text[1:], field))
        if re.match(r"\d\d?:", text):
            clock = time.fromisoformat(text if text[2] == ":" else f"0{text}")
            today = datetime.combine(now.date(), clock, clock.tzinfo or UTC)
            return now + (today - now) % timedelta(days=1)
        moment = datetime.fromisoformat(text)
        return (moment if moment.tzinfo else moment.replace(tzinfo=UTC)).astimezone(UTC)
    except (ValueError, OverflowError, IndexError):
        raise Invalid(field, f"cannot read {text!r}; write it like 14:00, +2h or 2027-03-01T14:00Z") from None


def write_time(moment: datetime) -> str:
    """What `read_time` reads. Rounds up, since an offer is the earliest time that works."""
    return f"{as_datetime(math.ceil(moment.timestamp())):%Y-%m-%dT%H:%M:%SZ}"


def read_list(texts: Iterable[str]) -> tuple[str, ...]:
    """`--to a,b --to c`"""
    return tuple(dict.fromkeys(name.strip() for text in texts for name in text.split(",") if name.strip()))


def read_labels(texts: Iterable[str]) -> dict[str, str]:
    labels = {}
    for text in texts:
        key, equals, value = text.partition("=")
        if not equals:
            raise Invalid("--label", f"cannot read {text!r}; write it like team=search")
        labels[read_name(key, "--label")] = value
    return labels


def destination_names(topology: Topology) -> list[str]:
    """Groups first, then sites."""
    sites = [site for site in topology.sites if not site.relay]
    return sorted({group for site in sites for group in site.groups}) + sorted(site.name for site in sites)


def expand_groups(names: Iterable[str], topology: Topology, among: Collection[str]) -> list[str]:
    """A group stands for those of its sites that are `among` the given ones. Any other name stands for itself."""
    sites: list[str] = []
    for name in names:
        members = [site.name for site in topology.sites if name in site.groups]
        sites += [member for member in members if member in among] if members else [name]
    return list(dict.fromkeys(sites))
