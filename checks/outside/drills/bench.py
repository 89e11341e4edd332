"""What a drill works with: a user's shell, plain HTTPS, and a place to note what it expected and what it saw."""

import http.client
import json
import os
import random
import ssl
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from checks.outside.record import Drill, Json, Record
from checks.outside.run import doors_of
from checks.outside.trees import difference, fingerprint, folder_name
from duecast.lab import Lab


class Reply(NamedTuple):
    code: int
    body: Json
    ended_s: float


class Bench:
    def __init__(self, lab: Lab, record: Record, dice: random.Random) -> None:
        self.lab, self.dice, self.doors, self._record = lab, dice, doors_of(lab), record

    def expect(self, claim: str, expected: object, observed: object) -> None:
        self._record.drills.append(Drill(claim, expected, observed))

    def begin(self, command: str) -> subprocess.Popen[str]:
        cluster = self.lab.layout.folder / "cluster.toml"
        settings = os.environ | {"DUECAST_CLUSTER": str(cluster), "DUECAST_TOKEN": self.doors.tokens["admin"]}
        arguments = [sys.executable, "-m", "duecast.cli", *command.split(), "--json"]
        return subprocess.Popen(arguments, env=settings, text=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    def finish(self, process: subprocess.Popen[str]) -> Reply:
        """Whatever happens, stdout must be one JSON value."""
        body = json.loads(process.communicate(timeout=300)[0])
        return Reply(process.returncode, body if isinstance(body, dict) else {"list": body}, time.time())

    def run(self, command: str) -> Reply:
        return self.finish(self.begin(command))

    def http(self, route: str, body: Json | None = None, *, token: bool = True) -> Reply:
        trust = ssl.create_default_context(cafile=self.doors.certificates / "authority.crt")
        connection = http.client.HTTPSConnection(min(self.doors.controllers.values()), context=trust, timeout=12)
        headers = {"Authorization": f"Bearer {self.doors.tokens['admin']}"} if token else {}
        method, path = route.split()
        connection.request(
            method, path, json.dumps(body) if body else None, headers | {"Content-Type": "application/json"}
        )
        text = (response := connection.getresponse()).read().decode()
        connection.close()
        return Reply(response.status, json.loads(text) if text.startswith("{") else {"text": text}, time.time())

    def publish(self, site: str, name: str, size_bytes: int) -> Json:
        (top := self.lab.layout.root(site) / name).mkdir(parents=True)
        (top / "data").write_bytes(self.dice.randbytes(size_bytes))
        return self.run(f"publish {site}:{top}").body

    def replica(self, dataset: Json, site: str) -> Path:
        return self.lab.layout.replicas(site) / folder_name(dataset)

    def is_right(self, dataset: Json, source: str, site: str) -> bool:
        return not difference(self.replica(dataset, site), fingerprint(self.lab.layout.root(source) / dataset["name"]))

    def events(self, since_s: float, kind: str) -> list[Json]:
        return [each for each in self.http(f"GET /v1/events?since_s={since_s}").body["events"] if each["kind"] == kind]

    def within(self, seconds: float, happened: Callable[[], object]) -> bool:
        until_s = time.time() + seconds
        while time.time() < until_s:
            if happened():
                return True
            time.sleep(0.2)
        return False
