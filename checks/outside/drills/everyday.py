"""Drills in which nothing fails."""

import json
import time

from checks.outside.drills.bench import Bench
from checks.outside.record import CHUNK_BYTES, SLOT_S, seconds
from checks.outside.trees import flip_a_bit

SPACE_BYTES = 10_000_000
"""Of site `d`."""


def saying_no(bench: Bench) -> None:
    bench.publish("a", "large", 30_000_000)
    before = bench.lab.links.sent_bytes()
    for claim, command, expected in (
        ("A deadline that leaves no round is `too_soon`", "submit large --to e --within 1s", "too_soon"),
        (
            "A copy that one link cannot carry is refused with a proof",
            "submit large --to b,g --within 20s",
            "does_not_fit",
        ),
        ("A copy that a disk cannot hold is `no_space`", "submit large --to d,e --within 10m", "no_space"),
    ):
        no = bench.run(command)
        bench.expect(f"{claim}, with exit code 3", [3, expected], [no.code, (no.body["refusal"] or {}).get("kind")])
    bench.expect("A quote says that a copy would fit", 0, bench.run("quote 30MB --from a --to e --within 10m").code)
    booked = any(map(any, bench.http("GET /v1/timetable").body["percent"]))
    time.sleep(SLOT_S)
    moved = max(count - before[arc] for arc, count in bench.lab.links.sent_bytes().items()) > CHUNK_BYTES
    bench.expect("After noes and a quote, nothing is booked and no chunk has moved", [False, False], [booked, moved])


def doors(bench: Bench) -> None:
    codes = [bench.http(f"GET /{path}", token=False).code for path in ("healthz", "readyz", "metrics")]
    bench.expect("Health and readiness need no token, and the metrics do", [200, 200, 401], codes)
    bench.expect("The metrics are served", True, "duecast_" in bench.http("GET /metrics").body["text"])
    huge = {"dataset": "large", "destinations": ["e"], "within_s": 600, "labels": {"x": "x" * 2**19}}
    bench.expect("A body over 512 KiB is turned away", 4, bench.http("POST /v1/requests", huge).code // 100)
    bad = bench.run("submit large --to nowhere --within 10m")
    bench.expect("Bad input ends with code 2, and names its field", [2, True], [bad.code, bool(bad.body.get("field"))])
    bench.expect("An unknown request ends with code 1", 1, bench.run("show r999999").code)
    bench.expect("`doctor` passes a healthy cluster", 0, bench.run("doctor").code)


def offers(bench: Bench) -> None:
    for field, claim in ("deadline", "a later deadline"), ("destinations", "fewer destinations"):
        terms = {"dataset": "large", "destinations": ["b", "g"]}
        no = bench.http("POST /v1/requests", terms | {"within_s": 28}).body
        offer = {"deadline": no["deadline"], field: no["refusal"]["offer"][field]}
        yes = bench.http("POST /v1/requests", terms | offer).body
        bench.expect(f"An offer of {claim} is accepted if it is taken at once", True, bool(yes.get("promised")))
        bench.run(f"cancel {yes.get('id')}")


def waiting(bench: Bench) -> None:
    first = bench.run("submit large --to g --within 10m --key nightly --wait --timeout 1s")
    again = bench.run("submit large --to g --within 10m --key nightly").body
    bench.expect(
        "A timeout ends the waiting with code 5, and not the copy", [5, "active"], [first.code, again["state"]]
    )
    bench.expect("A replica is not removed under an active request", 1, bench.run("remove large --at a --yes").code)
    bench.run(f"cancel {again['id']}")
    bench.expect("Waiting for a cancelled request ends with code 6", 6, bench.run(f"wait {again['id']}").code)


def damage(bench: Bench) -> None:
    dataset = bench.publish("a", "small", 2_000_000)
    done = bench.run("submit small --to e --asap --wait")
    bench.expect("`--asap` lands in time, with code 0", [0, True], [done.code, bench.is_right(dataset, "a", "e")])
    receipt = bench.run(f"receipt {done.body['id']} --verify")
    bench.expect("A receipt has the manifest's hash", [0, True], [receipt.code, dataset["id"] in str(receipt.body)])
    flip_a_bit(bench.replica(dataset, "e"), bench.dice)
    bench.expect("`verify` finds a flipped bit, and ends with code 1", 1, bench.run("verify small --at e").code)
    mended = bench.run("submit small --to e --within 1m --wait").code, bench.is_right(dataset, "a", "e")
    bench.expect("Asking again mends the replica", [0, True], list(mended))
    removed = bench.run("remove small --at a --yes").code
    onward = bench.run("submit small --to b --within 1m --wait").code, bench.is_right(dataset, "a", "b")
    bench.expect(
        "A removed original stays on its disk, and a replica serves as the source", [0, 0, True], [removed, *onward]
    )


def maintenance(bench: Bench) -> None:
    dataset = bench.publish("a", "urgent", 12_000_000)
    yes = bench.run("submit urgent --to g --asap").body
    change = bench.run("capacity r g --rate 0 --for 5m")
    told = [change.code, change.body.get("applied"), bool(change.body.get("earliest_start"))]
    bench.expect("Maintenance that would break a promise is refused, with an earliest start", [3, False, True], told)
    dry = bench.run("capacity r g --rate 0 --failure --dry-run").body
    bench.expect("A dry run names whom it would hurt", [False, True], [dry["applied"], yes["id"] in str(dry["hurt"])])
    done = bench.run(f"wait {yes['id']}")
    kept = done.ended_s < seconds(yes["promised"]) + 1 and bench.is_right(dataset, "a", "g")
    bench.expect("Neither of them touches the promise", [0, True], [done.code, kept])


def stopping(bench: Bench) -> None:
    lab, names = bench.lab, [*bench.lab.names.sites, *bench.lab.names.controllers]
    bench.expect("No daemon has exited unasked", [], list(lab.daemons.crashed()))
    for name in lab.names.everyone:
        lab.daemons.terminate(name)
    ended = bench.within(10, lambda: not any(map(lab.daemons.running, lab.names.everyone)))
    bench.expect("Every daemon ends within 10 s of SIGTERM", True, ended)
    lines = [line for name in names for line in (lab.layout.folder / f"logs/{name}.log").read_text().splitlines()]
    bench.expect("Controllers and movers log JSON lines", [], [line for line in lines if not _is_json(line)][:3])


def _is_json(line: str) -> bool:
    try:
        return isinstance(json.loads(line), dict)
    except ValueError:
        return False
