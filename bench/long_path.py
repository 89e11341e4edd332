"""A promise over a long path between two machines, against 32 plain TCP streams. See journal/lanes.md.

python -m bench.long_path prepare FOLDER SENDER RECEIVER RATE SLOT CHUNK    then copy FOLDER to both machines
python -m bench.long_path send FOLDER GB       on the sender, which also runs the controller and the ledger
python -m bench.long_path receive FOLDER RUNS  on the receiver

Both rates are of payload, from 5 s after the start. The plain streams run for 15 s, just before each copy.
"""

import json
import secrets
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from urllib.request import urlopen

import tomli_w

from duecast.client import Client
from duecast.config import load_cluster, split_address, token_hash
from duecast.lab.files import write_noise
from duecast.model.api import Submission
from duecast.model.errors import DuecastError
from duecast.net.certificates import issue

STREAMS, SETTLING_S, PLAIN_S = 32, 5.0, 15.0
MOVER_PORT, PLAIN_PORT = 7300, 7301


def prepare(folder: Path, sender: str, receiver: str, rate: str, slot: str, chunk: str) -> None:
    folder.mkdir(parents=True)
    (folder / "token").write_text(token := secrets.token_hex(16))
    member = {"name": "ledger", "address": f"{sender}:7400", "peer_address": f"{sender}:7401", "store": "ledger"}
    hosts = {"a": sender, "b": receiver}
    cluster = {
        "controllers": [{"name": "controller", "address": f"{sender}:7443", "workers": 1}],
        "ledger": {"members": [member]},
        "sites": [{"name": n, "address": f"{hosts[n]}:{MOVER_PORT}", "store": n, "roots": ["data"]} for n in hosts],
        "links": [{"a": "a", "b": "b", "rate": rate}],
        "tokens": [{"name": "admin", "role": "admin", "sha256": token_hash(token)}],
        "settings": {"slot": slot, "chunk": chunk},
    }
    (folder / "cluster.toml").write_text(tomli_w.dumps(cluster))
    issue(load_cluster(folder / "cluster.toml"))


@contextmanager
def running(folder: Path, *command: str) -> Iterator[None]:
    (folder / "data").mkdir(exist_ok=True)
    with subprocess.Popen([sys.executable, "-m", "duecast.cli", *command, "-c", folder / "cluster.toml"]) as daemon:
        try:
            yield
        finally:
            daemon.terminate()


def send(folder: Path, gigabytes: str) -> None:
    def pour(stream: socket.socket) -> None:
        with stream, suppress(OSError):
            while True:
                stream.sendall(zeros)

    zeros = bytes(1 << 20)
    write_noise(folder / "data" / "set" / "file", int(float(gigabytes) * 10**9))
    with ExitStack() as stack:
        for command in ("ledger", "ledger", "--bootstrap"), ("controller", "controller"), ("mover", "a"):
            stack.enter_context(running(folder, *command))
        listener = stack.enter_context(socket.create_server(("", PLAIN_PORT)))
        while True:
            threading.Thread(target=pour, args=(listener.accept()[0],), daemon=True).start()


def plain_bps(sender: str) -> float:
    def drink(_: int) -> int:
        buffer, size_bytes = bytearray(1 << 20), 0
        with socket.create_connection((sender, PLAIN_PORT)) as stream:
            while (elapsed_s := time.monotonic() - start_s) < PLAIN_S:
                size_bytes += stream.recv_into(buffer) * (elapsed_s > SETTLING_S)
        return size_bytes

    start_s = time.monotonic()
    with ThreadPoolExecutor(STREAMS) as threads:
        return 8 * sum(threads.map(drink, range(STREAMS))) / (PLAIN_S - SETTLING_S)


def mover_status() -> dict[str, object]:
    with urlopen(f"https://127.0.0.1:{MOVER_PORT}/v1/status", context=ssl._create_unverified_context()) as answer:
        return dict(json.load(answer))


def copy(client: Client, folder: Path, name: str) -> float:
    dataset = client.publish("a", folder / "data" / "set", name)
    before_bytes, samples = int(str(mover_status()["received_bytes"])), list[tuple[float, int]]()
    view, asked_s = client.submit(Submission(dataset=dataset.id, destinations=("b",), asap=True)), time.time()
    assert view.promised, view.refusal
    while not samples or samples[-1][1] < dataset.size_bytes:
        time.sleep(0.1)
        if size_bytes := int(str(mover_status()["received_bytes"])) - before_bytes:
            samples.append((time.monotonic(), size_bytes))
    ended, took_s = client.wait(view, 600, stop_on_miss=False), time.time() - asked_s
    print(f"{ended.state} after {took_s:.1f} s of {view.promised.timestamp() - asked_s:.1f}; {mover_status()['links']}")
    client.remove_replica(dataset.id, "b")
    first_s, first_bytes = next(sample for sample in samples if sample[0] >= samples[0][0] + SETTLING_S)
    return 8 * (samples[-1][1] - first_bytes) / (samples[-1][0] - first_s)


def receive(folder: Path, runs: str) -> None:
    cluster = load_cluster(folder / "cluster.toml")
    with running(folder, "mover", "b"), Client.from_cluster(cluster, (folder / "token").read_text()) as client:
        for _ in range(600):
            time.sleep(0.5)
            with suppress(DuecastError):
                if all(link.shown_bps for link in client.status().links):
                    break
        print(*(event.detail for event in client.events()), sep="\n", flush=True)
        for run in range(int(runs)):
            time.sleep(15)  # so that a second speed test does not run beside the plain streams
            plain = plain_bps(split_address(cluster.mover_addresses["a"])[0])
            own, shown = copy(client, folder, f"run-{run}"), [link.shown_bps for link in client.status().links]
            print(
                f"plain {plain / 1e6:.0f}, Duecast {own / 1e6:.0f} Mbit/s: {own / plain:.0%}; shown {shown}", flush=True
            )
        print(
            *(event.detail for event in client.events() if event.kind in ("capacity_measured", "will_miss")), sep="\n"
        )


if __name__ == "__main__":
    globals()[sys.argv[1]](Path(sys.argv[2]).absolute(), *sys.argv[3:])
