"""The store's long jobs against their yardsticks, side by side. See journal/dataset-format.md.

python -m bench.store publish FOLDER [GB]      publishing cached files, against BLAKE3 on all cores
python -m bench.store files FOLDER [COUNT]     small files from the orders until landed, against tar through TLS

Both yardsticks read from the page cache, as the movers do, and `tar` is timed until its tree has been synced.
"""

import asyncio
import itertools
import os
import socket
import ssl
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing import get_context
from multiprocessing.process import BaseProcess
from pathlib import Path
from tempfile import TemporaryDirectory

from blake3 import blake3

from bench.movers import Bench
from duecast.lab.files import write_noise, write_tiny_files
from duecast.model.orders import Orders
from duecast.model.settings import Settings
from duecast.mover.workers import cores
from tests.mover.rig import until

RUNS, FILES, FILE_BYTES, PIECE_BYTES = 3, 4, 1000, 1 << 20


def hash_mapped(paths: list[Path]) -> None:
    """As `b3sum` does."""
    for path in paths:
        blake3(max_threads=blake3.AUTO).update_mmap(path).digest()


def hash_read(paths: list[Path]) -> None:
    """A thread for each core reads and hashes a share of each file."""

    def share(path: Path, number: int) -> None:
        hasher, buffer = blake3(), bytearray(PIECE_BYTES)
        with path.open("rb", buffering=0) as file:
            size_bytes = path.stat().st_size // cores()
            file.seek(number * size_bytes)
            for _ in range(0, size_bytes, PIECE_BYTES):
                hasher.update(memoryview(buffer)[: file.readinto(buffer)])

    with ThreadPoolExecutor(cores()) as pool:
        list(pool.map(lambda terms: share(*terms), itertools.product(paths, range(cores()))))


async def publish(bench: Bench, size_gb: int) -> None:
    paths = [bench.rig.data / "set" / str(number) for number in range(FILES)]
    with ThreadPoolExecutor(FILES) as pool:
        list(pool.map(lambda path: write_noise(path, size_gb * 10**9 // FILES), paths))
    os.sync()
    async with bench.running() as rig:
        for run in range(RUNS + 1):  # the first also starts the worker processes
            took_s = []
            for yardstick in hash_mapped, hash_read:
                start_s = time.monotonic()
                await asyncio.to_thread(yardstick, paths)
                took_s.append(time.monotonic() - start_s)
            start_s = time.monotonic()
            status, body = await rig.call(
                "a", "/v1/publish", {"site": "a", "path": str(paths[0].parent), "name": f"n{run}"}
            )
            assert status == 200, body
            mapped, read, own = (size_gb / each for each in (*took_s, time.monotonic() - start_s))
            print(f"{cores()} cores, GB/s: mapped {mapped:.1f}, read {read:.1f}, published {own:.1f}", end=" ")
            print(f"= {own / max(mapped, read):.0%}", flush=True)


def pipe_tar(line: socket.socket, folder: Path, key: Path, *, sends: bool) -> None:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if sends else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_cert_chain(key) if sends else context.load_verify_locations(key)
    pipe = {"stdout" if sends else "stdin": subprocess.PIPE}
    with (
        context.wrap_socket(line, server_side=sends) as stream,
        subprocess.Popen(["tar", "-C", folder, *(["-c", "."] if sends else ["-x"])], **pipe) as tar,  # type: ignore[call-overload]
    ):
        while data := tar.stdout.read(PIECE_BYTES) if sends else stream.recv(PIECE_BYTES):
            stream.sendall(data) if sends else tar.stdin.write(data)


def tar_through_tls(source: Path, target: Path, key: Path) -> float:
    target.mkdir()
    start_s, ends = time.monotonic(), list[BaseProcess]()
    for line, folder in zip(socket.socketpair(), (source, target), strict=True):
        ends.append(get_context("spawn").Process(target=pipe_tar, args=(line, folder, key), kwargs={"sends": not ends}))
        ends[-1].start()
        line.close()
    for end in ends:
        end.join()
        assert not end.exitcode
    os.sync()
    return time.monotonic() - start_s


async def run_command(*command: str | Path) -> None:
    await asyncio.to_thread(lambda: subprocess.run(command, check=True, capture_output=True))


async def files(bench: Bench, count: int) -> None:
    source, key = write_tiny_files(bench.rig.data / "set", count, FILE_BYTES), bench.rig.folder / "tar.pem"
    terms = "-x509 -newkey ed25519 -nodes -subj /CN=tar -batch"
    await run_command("openssl", "req", *terms.split(), "-keyout", key, "-out", key)
    os.sync()
    async with bench.running() as rig:
        for run in range(RUNS):
            tar_s = await asyncio.to_thread(tar_through_tls, source, rig.folder / f"tar-{run}", key)
            os.utime(source, (run, run))  # or it would be the dataset that has landed already
            start_s = time.monotonic()
            dataset = await rig.publish("a", source)
            published_s = time.monotonic()
            await bench.pull_all({"a": dataset})
            await until(lambda dataset=dataset: rig.held("b", dataset) == dataset.whole, 600)  # type: ignore[misc]
            arrived_s = time.monotonic() - published_s
            await until(lambda dataset=dataset: rig.landed("b", dataset), 600)  # type: ignore[misc]
            print(f"{cores()} cores, s: tar {tar_s:.1f}; published in {published_s - start_s:.1f}, then", end=" ")
            print(f"arrived after {arrived_s:.1f} and landed after {time.monotonic() - published_s:.1f}", flush=True)
            await run_command("diff", "-rq", source, rig.replica("b", dataset))
            await run_command("rm", "-r", rig.folder / f"tar-{run}", rig.replica("b", dataset))
            await rig.send(Orders("b", 1, 0, 0.0, (), {}, ()))
            await asyncio.to_thread(os.sync)
            await asyncio.sleep(10)  # ext4 is slow to use inodes that were freed just now


if __name__ == "__main__":
    work, usual = {"publish": (publish, 16), "files": (files, 1_000_000)}[sys.argv[1]]
    with TemporaryDirectory(dir=sys.argv[2]) as scratch:
        bench = Bench(Path(scratch), "a-b", shaped=False, chunk_bytes=Settings().chunk_bytes)
        asyncio.run(work(bench, int(sys.argv[3]) if sys.argv[3:] else usual))
