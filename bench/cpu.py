"""Bytes for each CPU-second on one unshaped link, both ends together, against rclone. See journal/mover-cpu.md.

python -m bench.cpu [CHUNK_MB]

All copy the same files over TLS, one after the other. rclone does not make its writes durable.
"""

import asyncio
import os
import resource
import shutil
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path
from tempfile import TemporaryDirectory, TemporaryFile

import psutil
from blake3 import blake3

from bench.movers import Bench, peak_mib
from bench.race.rivals import RCLONE
from duecast.lab.files import write_noise
from duecast.net import tls
from tests.cluster.fixtures import eventually
from tests.mover.rig import until

FILES, SIZE_BYTES, PORT = 8, 2 * 10**9, 7000


def warm_memory(folder: Path) -> None:
    """A virtual machine pays dearly for pages that it has not used lately, so whoever went first would lose."""
    with TemporaryFile(dir=folder) as file:
        for _ in range(3 * SIZE_BYTES // 2 >> 24):
            file.write(bytes(1 << 24))


def report(name: str, out_s: float, in_s: float, took_s: float) -> float:
    per_cpu_s = SIZE_BYTES / (out_s + in_s)
    ends = f"{out_s:.2f} s out, {in_s:.2f} s in"
    print(f"{name:32} {per_cpu_s / 1e6:4.0f} MB a CPU-second ({ends}), {SIZE_BYTES / took_s / 1e6:.0f} MB/s")
    return per_cpu_s


async def duecast(bench: Bench) -> float:
    """From the orders until the replica has landed."""
    async with bench.running() as rig:
        dataset = await rig.publish("a", rig.data / "set")
        before_s, start_s = bench.cpu_s(), time.monotonic()
        await bench.pull_all({"a": dataset})
        await until(lambda: rig.landed("b", dataset), 300)
        out_s, in_s = (after - before for before, after in zip(before_s, bench.cpu_s(), strict=True))
        print(f"false alarms: {bench.alarms()}; at most {[peak_mib(child.pid) for child in bench.movers.values()]} MiB")
        return report("duecast", out_s, in_s, time.monotonic() - start_s)


def rclone(name: str, serve: list[object], *commands: list[object]) -> float:
    def listening() -> bool:
        with socket.socket() as caller:
            return not caller.connect_ex(("127.0.0.1", PORT))

    def ended_cpu_s() -> float:
        return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])

    program = [RCLONE, "--config=", "--log-file=/dev/null"]
    with subprocess.Popen([*program, "serve", *map(str, serve), f"--addr=127.0.0.1:{PORT}"]) as server:
        try:
            eventually(listening, 30)
            times = psutil.Process(server.pid).cpu_times
            out_s, in_s, start_s = sum(times()[:2]), ended_cpu_s(), time.monotonic()
            for command in commands:
                subprocess.run([*program, "--no-check-certificate", *map(str, command)], check=True)
            return report(name, sum(times()[:2]) - out_s, ended_cpu_s() - in_s, time.monotonic() - start_s)
        finally:
            server.kill()


def bare(certificates: Path, source: Path, target: Path) -> float:
    """The least that a mover could do: a blocking TLS socket, a hash at both ends, and a sync for each chunk."""
    buffers, cpu_s = (memoryview(bytearray(1 << 18)) for _ in range(2)), dict[str, float]()

    def send(buffer: memoryview) -> None:
        context, hasher = tls.server_context(certificates, "site", "a"), blake3()
        with context.wrap_socket(listener.accept()[0], server_side=True) as link:
            for path in source.iterdir():
                with path.open("rb", buffering=0) as file:
                    while count := file.readinto(buffer):
                        hasher.update(buffer[:count])
                        link.sendall(buffer[:count])
            link.recv(1)
        cpu_s["out"] = time.thread_time()

    start_s, before_s, context = time.monotonic(), time.thread_time(), tls.client_context(certificates, ("site", "b"))
    with socket.create_server(("127.0.0.1", 0)) as listener, target.open("wb", buffering=0) as file:
        (sender := threading.Thread(target=send, args=(next(buffers),))).start()
        raw, buffer, hasher = socket.create_connection(listener.getsockname()), next(buffers), blake3()
        with context.wrap_socket(raw, server_hostname=tls.identity("site", "a")) as link:
            for number, offset in enumerate(range(0, SIZE_BYTES, len(buffer))):
                block, count = buffer[: SIZE_BYTES - offset], 0
                while count < len(block):
                    count += link.recv_into(block[count:])
                hasher.update(block)
                file.write(block)
                if number % 64 == 63:
                    os.fdatasync(file.fileno())
        sender.join()
    target.unlink()
    return report("bare Python", cpu_s["out"], time.thread_time() - before_s, time.monotonic() - start_s)


def main(folder: Path, chunk_mb: int = 16) -> None:
    bench = Bench(folder, "a-b", shaped=False, chunk_bytes=chunk_mb * 10**6)
    data, target, sums = bench.rig.data, folder / "target", folder / "sums"
    for number in range(FILES):
        write_noise(data / "set" / str(number), SIZE_BYTES // FILES)
    warm_memory(folder)
    own = asyncio.run(duecast(bench))
    shutil.rmtree(folder / "b")

    warm_memory(folder)
    bare(bench.rig.cluster.certificates, data / "set", target)

    certificate, key = tls.key_pair_paths(bench.rig.cluster.certificates, "site", "a")
    served, url = [data, "--cert", certificate, "--key", key], f"https://127.0.0.1:{PORT}"
    subprocess.run([RCLONE, "--config=", "hashsum", "blake3", data / "set", "--output-file", sums], check=True)
    over_s3: list[object] = ["copy", "--checksum", "--s3-provider=Rclone", f"--s3-endpoint={url}", ":s3:set", target]
    over_http: list[object] = ["copy", f"--http-url={url}", ":http:set", target]
    for name, protocol, commands in (
        ("rclone, S3 and its MD5", "s3", [over_s3]),
        ("rclone, HTTPS and then BLAKE3", "http", [over_http, ["checksum", "blake3", sums, target]]),
        ("rclone, HTTPS with no checksum", "http", [over_http]),
    ):
        warm_memory(folder)
        print(f"{'':32} Duecast has {own / rclone(name, [protocol, *served], *commands):.0%} of that")
        shutil.rmtree(target)
    print(f"load {os.getloadavg()[0]:.0f}")


if __name__ == "__main__":
    with TemporaryDirectory() as scratch:
        main(Path(scratch), *map(int, sys.argv[1:]))
