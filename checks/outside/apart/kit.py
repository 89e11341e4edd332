"""The folder that every machine gets, made as docs/production.md says."""

import base64
import json
import random
import secrets
import subprocess
import sys
from pathlib import Path

import msgspec
from msgspec import Struct

from checks.outside.apart.programme import (
    CONTROLLERS,
    FROM_OUTSIDE,
    MACHINES,
    MEMBERS,
    PARTITIONS,
    POWER,
    SITES,
    USERS,
    Programme,
    Strike,
    draw,
)
from checks.outside.api import Doors
from checks.outside.record import CHUNK_BYTES, HOOKED, LINKS, RATE_BPS, RELAYS, SLOT_S, Json

DUECAST = (sys.executable, "-m", "duecast.cli")
PORT, PEER_PORT, HOOK_PORT, BEACON_PORT = 7400, 7401, 7402, 7403
GUEST_QUOTA_BYTES = 1


class Kit(Struct):
    seed: int
    folder: str
    """Where it lies on every machine."""
    hosts: dict[str, str]
    tokens: dict[str, str]
    programme: Programme
    hook_secret: str

    def dice(self, purpose: object) -> random.Random:
        return random.Random(f"apart {self.seed} {purpose}")

    def disk(self, name: str) -> Path:
        return Path(self.folder, "disks", name)

    def doors(self) -> Doors:
        address = {name: f"{host}:{PORT}" for name, host in self.hosts.items()}
        controllers, certificates = {name: address[name] for name in CONTROLLERS}, Path(self.folder, "certificates")
        return Doors(controllers, self.tokens, certificates, address[MEMBERS[0]], address["a"], self.disk("a") / "data")


def read_kit(folder: Path) -> Kit:
    return msgspec.json.decode((folder / "kit.json").read_bytes(), type=Kit)


def make_kit(folder: Path, hosts: list[str], seed: int, place: Path) -> None:
    folder.mkdir(parents=True)
    programme, secret = draw(random.Random(f"apart {seed}")), base64.b64encode(secrets.token_bytes(32)).decode()
    kit = Kit(seed, str(place), dict(zip(MACHINES, hosts, strict=True)), {}, programme, secret)
    (folder / "cluster.toml").write_text(_cluster_file(kit.hosts))
    (folder / "hook.secret").write_text(f"whsec_{secret}\n")
    _duecast(folder, "certs")
    for role in "viewer", "submitter", "admin":
        kit.tokens[role] = _duecast(folder, "token", role, "--role", role, "--add")
    kit.tokens["guest"] = _duecast(folder, "token", "guest", "--tenant", "guests", "--add")
    _duecast(folder, "doctor", "--offline")
    (folder / "kit.json").write_bytes(msgspec.json.encode(kit))
    outside = [_for_the_operator(kit, strike) for strike in kit.programme.strikes if strike.kind in FROM_OUTSIDE]
    (folder / "outside.jsonl").write_text("".join(json.dumps(line) + "\n" for line in outside))


def _for_the_operator(kit: Kit, strike: Strike) -> Json:
    line = {"at_s": strike.at_s, "lasts_s": strike.lasts_s}
    if strike.kind in PARTITIONS:
        sides = [[kit.hosts[name] for name in side] for side in strike.sides()]
        return line | {"do": "partition", "sides": sides, "one_way": strike.one_way()}
    return line | {
        "do": "power loss" if strike.kind in POWER else "pause",
        "hosts": [kit.hosts[n] for n in strike.targets],
    }


def _duecast(folder: Path, *arguments: str) -> str:
    command = [*DUECAST, *arguments, "--cluster", str(folder / "cluster.toml")]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def _cluster_file(hosts: dict[str, str]) -> str:
    def table(header: str, **keys: object) -> str:
        return "\n".join([header, *(f"{key} = {json.dumps(value)}" for key, value in keys.items()), ""])

    def daemon(header: str, name: str, **keys: object) -> str:
        return table(header, name=name, address=f"{hosts[name]}:{PORT}", **keys)

    hook_url = f"http://{hosts[USERS]}:{HOOK_PORT}/"
    tables = [
        table("[settings]", slot=f"{SLOT_S:.0f}s", chunk=f"{CHUNK_BYTES}B"),
        table("[policy.quotas]", guests=f"{GUEST_QUOTA_BYTES}B"),
        table("[[webhooks]]", name="check", url=hook_url, secret_file="hook.secret", kinds=HOOKED),
        *(daemon("[[controllers]]", name) for name in CONTROLLERS),
        *(table("[[links]]", a=a, b=b, rate=f"{RATE_BPS}bps") for a, b in LINKS),
    ]
    for name in MEMBERS:
        peer_address = f"{hosts[name]}:{PEER_PORT}"
        tables.append(daemon("[[ledger.members]]", name, peer_address=peer_address, store=f"disks/{name}/store"))
    for name in SITES:
        use: Json = {"relay": True} if name in RELAYS else {"roots": [f"disks/{name}/data"]}
        tables.append(daemon("[[sites]]", name, store=f"disks/{name}/store", **use))
    return "\n".join(tables)
