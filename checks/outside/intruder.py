"""Tries the doors, again and again, while the faults go on."""

import asyncio
import ssl
from contextlib import suppress

from checks.outside.api import NO_ANSWER, Api
from checks.outside.record import Intrusion, Json, Record


async def intrude(api: Api, record: Record) -> None:
    """`way-out` in the root of site `a` is a link to a folder outside it, which holds `a.log`."""
    root = api.doors.root
    viewer, submitter = api.credentials("viewer"), api.credentials("submitter")
    attempts: list[tuple[str, str, Json | None, dict[str, str]]] = [
        ("no token", "GET /requests", None, {}),
        ("no token", "GET /events", None, {}),
        ("wrong token", "GET /status", None, {"Authorization": "Bearer " + "0" * 32}),
        ("viewer", "POST /requests", {"dataset": "set-0", "destinations": ["g"], "asap": True}, viewer),
        ("viewer", "POST /requests/r000001/cancel", None, viewer),
        ("viewer", "POST /datasets", {"site": "a", "path": str(root / "set-0")}, viewer),
        ("submitter", "POST /capacity", {"a": "a", "b": "b", "rate_bps": 0, "dry_run": True}, submitter),
        ("submitter", "DELETE /datasets/set-0/replicas/g", None, submitter),
        *(
            (f"outside the roots, {path}", "POST /datasets", {"site": "a", "path": path}, submitter)
            for path in ("/etc/passwd", f"{root}/../store", f"{root}/way-out/", f"{root}/way-out/a.log")
        ),
    ]
    while True:
        for controller in api.urls:
            for who, route, body, headers in attempts:
                call = await api.call("intrude", controller, route, body, None, headers)
                if 0 < call.status < 424 and call.status != 202:
                    kept_out = (400, 403) if who.startswith("outside") else (401, 403)
                    record.intrusions.append(Intrusion(f"{who}: {route}: {call.status}", call.status not in kept_out))
            await _try_the_daemons(api, record)
            await asyncio.sleep(3)


async def _try_the_daemons(api: Api, record: Record) -> None:
    certificates = api.doors.certificates
    for identity in None, "site-g":
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        if identity:
            context.load_cert_chain(certificates / f"{identity}.crt", certificates / f"{identity}.key")
        for address, path, body in (
            (api.doors.mover, "/v1/publish", {"site": "a", "path": "/nowhere"}),
            (api.doors.member, "/v3/kv/range", {"key": "AA=="}),
        ):
            got_in = False
            with suppress(*NO_ANSWER):
                async with (
                    asyncio.timeout(2),
                    api.session.post(f"https://{address}{path}", json=body, ssl=context, allow_redirects=False) as r,
                ):
                    got_in = r.status not in (401, 403)
            record.intrusions.append(Intrusion(f"certificate {identity}: {path}", got_in))
