"""What the first version can run too. See journal/first-and-last.md.

    .venv/bin/python PATH/TO/bench/versions.py     # from the top of the checkout that is to be measured

It uses that checkout's code and benchmarks. Most of it runs at once, so it wants a machine with many cores.
"""

import asyncio
import json
import resource
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory, TemporaryFile

FIRST_S, SIZE_MB = 2 * 3600, 2000


def run(*arguments: object) -> str:
    return subprocess.run([sys.executable, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


def simulation(path: Path) -> None:
    """The requests of the first two hours."""
    from duecast.model.scenario import parse_scenario
    from duecast.simulator.simulation import warm_up  # type: ignore[attr-defined]  # as every version has it
    from duecast.simulator.summary import simulate

    whole = json.loads(path.read_text())
    whole["requests"] = [request for request in whole["requests"] if request["at_s"] < FIRST_S]
    warm_up()
    start_s = time.process_time()
    summary, _ = simulate(parse_scenario(json.dumps(whole).encode()))
    waits = ", ".join(f"{name} {1000 * wait_s:.0f} ms" for name, wait_s in summary.wait_s.items())
    print(f"{path.stem}: {summary.on_time_tb / 1000:.1f} PB, {summary.missed_destinations} missed", end=", ")
    print(f"{time.process_time() - start_s:.0f} s, {resource.getrusage(resource.RUSAGE_SELF)[2] >> 10} MiB; {waits}")


def unshaped(folder: Path) -> None:
    from bench.movers import Bench
    from tests.mover.rig import until

    async def copy() -> None:
        async with bench.running() as rig:
            datasets = await bench.publish(SIZE_MB * 10**6, ["a"])
            before_s, start_s = sum(bench.cpu_s()), time.monotonic()
            await bench.pull_all(datasets)
            await until(lambda: rig.landed("b", datasets["a"]), 300)
            took_s, cpu_s = time.monotonic() - start_s, sum(bench.cpu_s()) - before_s
            print(f"unshaped: {SIZE_MB / took_s:.0f} MB/s, {SIZE_MB / cpu_s:.0f} MB a CPU-second")

    with TemporaryFile(dir=folder) as file:  # memory that has not been used lately is dear
        for _ in range(3 * SIZE_MB // 16):
            file.write(bytes(16 * 10**6))
    bench = Bench(folder, "a-b", shaped=False, chunk_bytes=16 * 10**6)
    asyncio.run(copy())


def main(folder: Path) -> None:
    run("bench/scenarios.py", folder, "rehearsal", "overload")
    run("-c", "from duecast.simulator.simulation import warm_up; warm_up()")
    print(run(__file__, "unshaped"), end="")
    with ThreadPoolExecutor() as pool:
        simulations = [pool.submit(run, __file__, folder / f"{name}.json") for name in ("rehearsal", "overload")]
        mesh = pool.submit(run, "-m", "bench.movers", "mesh", 9)
        lines = run("-m", "bench.burst", "--active", 1000, "--burst", 250, "--over-s", 10).splitlines()
        print(*(line for line in lines if line.startswith(("burst", "  leader", "freeze", "kill"))), sep="\n")
        for each in mesh, *simulations:
            print(each.result(), end="")


if __name__ == "__main__":
    sys.path[0] = str(Path.cwd())
    with TemporaryDirectory() as scratch:
        match sys.argv[1:]:
            case []:
                main(Path(scratch))
            case ["unshaped"]:
                unshaped(Path(scratch))
            case [scenario]:
                simulation(Path(scenario))
