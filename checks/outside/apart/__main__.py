"""The independent check on 16 separate machines; checks/README.md has the steps."""

import argparse
import asyncio
import sys
from pathlib import Path

import msgspec

from checks.outside.apart.evidence import Notebook
from checks.outside.apart.gather import gather
from checks.outside.apart.kit import make_kit, read_kit
from checks.outside.apart.observer import observe
from checks.outside.apart.player import play
from checks.outside.apart.programme import MACHINES, USERS
from checks.outside.verdict import print_verdict


def main() -> int:
    options = _parser().parse_args()
    if options.command == "kit":
        make_kit(options.kit, options.hosts.read_text().split(), options.seed, options.place)
    elif options.command == "play":
        _play(options.kit, options.host, options.pieces, options.device)
    else:
        return 0 if _judge(options.kit, options.pieces) else 1
    return 0


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m checks.outside.apart", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    kit = commands.add_parser("kit", help="write the cluster file, the certificates and the programme")
    kit.add_argument("--hosts", type=Path, required=True, help=f"a line for each of: {', '.join(MACHINES)}")
    kit.add_argument("--place", type=Path, required=True, help="where the kit will lie, on the disk to be tested")
    kit.add_argument("--seed", type=int, default=1)
    play = commands.add_parser("play", help="play one machine's part, as root; the users' last")
    play.add_argument("--host", required=True, help="this machine, as in the list of hosts")
    play.add_argument("--device", default="eth0")
    judge = commands.add_parser("judge", help="put the pieces together, and check every promise")
    for command in kit, play, judge:
        command.add_argument("--kit", type=Path, required=True)
    for command in play, judge:
        command.add_argument("--pieces", type=Path, required=True, help="the evidence, on a disk that no fault hits")
    return parser


def _play(folder: Path, host: str, pieces: Path, device: str) -> None:
    kit = read_kit(folder)
    name = next(name for name, each in kit.hosts.items() if each == host)
    (pieces / name).mkdir(parents=True, exist_ok=True)
    notebook = Notebook(pieces.resolve() / name)
    asyncio.run(observe(kit, notebook) if name == USERS else play(kit, name, notebook, device))


def _judge(folder: Path, pieces: Path) -> bool:
    record = gather(read_kit(folder), pieces)
    (pieces / "record.json").write_bytes(msgspec.json.encode(record))
    zero_s = record.samples[0].at_s
    for fault in (fault for fault in record.faults if fault.proof):
        times = f"{fault.start_s - zero_s:5.1f} to {fault.end_s - zero_s:5.1f} s"
        print(f"{times}  {fault.kind} {'+'.join(fault.targets)}: {fault.proof}")
    return print_verdict(record)


if __name__ == "__main__":
    sys.exit(main())
