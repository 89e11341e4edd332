"""Drills of one failure each."""

import shutil
import time

from checks.outside.drills.bench import Bench
from checks.outside.record import RATE_BPS, SLOT_S, WIRE_BPS, seconds
from duecast.lab.records import read_record


def hidden_loss(bench: Bench) -> None:
    def declared_bps() -> int:
        return min(int(link["declared_bps"]) for link in bench.http("GET /v1/status").body["links"])

    bench.publish("a", "long", 50_000_000)
    yes = bench.run("submit long --to g --within 10m").body
    time.sleep(SLOT_S / 2)
    bench.lab.links.reshape("r", "g", int(0.6 * RATE_BPS))
    noticed = bench.within(SLOT_S, lambda: 0.5 * RATE_BPS < declared_bps() < 0.7 * RATE_BPS)
    bench.expect("A 40% loss that nobody declares is measured within a slot", True, noticed)
    bench.lab.links.reshape("r", "g", WIRE_BPS)
    bench.expect("Its rate comes back by itself", True, bench.within(6 * SLOT_S, lambda: declared_bps() == RATE_BPS))
    bench.run(f"cancel {yes['id']}")


def lost_source(bench: Bench) -> None:
    bench.publish("d", "only", 20_000_000)
    yes, lost_s = bench.run("submit only --to g --within 10m").body, time.time()
    shutil.rmtree(bench.lab.layout.root("d") / "only")
    warned = bench.within(
        SLOT_S, lambda: any(each["request"] == yes["id"] for each in bench.events(lost_s, "will_miss"))
    )
    bench.expect("When the only copy is lost, `will_miss` comes within a slot, ten minutes early", True, warned)
    bench.expect(
        "The source reports its trouble", True, any(e["site"] == "d" for e in bench.events(lost_s, "site_trouble"))
    )
    estimates = [each["estimate"] for each in bench.run(f"show {yes['id']}").body["destinations"]]
    bench.expect("A copy that cannot land shows no estimate", [None], estimates)
    codes = [bench.run(command).code for command in (f"wait {yes['id']} --timeout 2s", "status")]
    bench.expect("`wait` and `status` then end with code 4", [4, 4], codes)
    bench.run(f"cancel {yes['id']}")


def unheard_trouble(bench: Bench) -> None:
    bench.publish("b", "spoilt", 8_000_000)
    yes, since_s = bench.run("submit spoilt --to g --within 10m").body, time.time()
    bench.lab.daemons.freeze(leader := bench.http("GET /v1/status").body["leader"])
    with (bench.lab.layout.root("b") / "spoilt" / "data").open("r+b") as file:
        file.write(bytes(8_000_000))
    time.sleep(SLOT_S)
    bench.lab.daemons.wake(leader)
    time.sleep(SLOT_S / 2)
    told = any("spoilt@" in each["detail"] for each in bench.events(since_s, "site_trouble"))
    bench.expect("A trouble that is found while the leader is frozen is told all the same", True, told)
    bench.run(f"cancel {yes['id']}")


def no_controller(bench: Bench) -> None:
    lab, sound, doomed = bench.lab, bench.publish("c", "sound", 15_000_000), bench.publish("a", "doomed", 15_000_000)
    kept, lost = (bench.run(f"submit {terms} --within 35s").body for terms in ("sound --to e", "doomed --to g"))
    waiter = bench.begin(f"wait {lost['id']}")
    time.sleep(2)
    for name in lab.names.controllers:
        lab.daemons.kill(name)
    lab.links.reshape("r", "g", 0)
    under_way = not bench.replica(sound, "e").exists()
    bench.expect(
        "With no controller, a submission ends with code 7", 7, bench.run("submit sound --to b --within 9m").code
    )
    told, due_s = bench.finish(waiter), seconds(lost["promised"])
    bench.expect("... a waiting client reports a miss before the promise", [4, True], [told.code, told.ended_s < due_s])
    time.sleep(max(0, seconds(kept["promised"]) - time.time()))
    bench.expect("... a copy still lands by its promise", [True, True], [under_way, bench.is_right(sound, "c", "e")])
    time.sleep(max(0, due_s - time.time()))
    misses = [
        line["request"]
        for line in read_record(lab.layout.record("g"))
        if line["event"] == "will_miss" and line["t"] < due_s
    ]
    bench.expect("... and the destination's mover reports the miss before the promise", True, lost["id"] in misses)
    lab.links.reshape("r", "g", WIRE_BPS)
    for name in lab.names.controllers:
        lab.daemons.start(name)
    ends = [bench.run(f"wait {yes['id']} --through-miss --timeout 90s").body.get("state") for yes in (kept, lost)]
    bench.expect("Afterwards each is shown as it landed", ["complete", "complete_late"], ends)
    bench.expect("The late copy is right", True, bench.is_right(doomed, "a", "g"))


def lost_quorum(bench: Bench) -> None:
    """The sequence of design.md in which plain etcd erases a write that it had confirmed."""
    daemons, (first, second, third) = bench.lab.daemons, bench.dice.sample(bench.lab.names.members, 3)
    bench.publish("a", "saved", 1_000_000)
    daemons.save_disk(second)
    daemons.kill(third)
    time.sleep(SLOT_S / 2)
    yes = bench.run("submit saved --to b --within 10m --key saved").body
    daemons.kill(first)
    daemons.roll_back_disk(second)
    daemons.start(second)
    daemons.start(third)
    time.sleep(SLOT_S)
    bench.expect("Two members that may both lack a yes decide nothing", 7, bench.run(f"show {yes['id']}").code)
    daemons.start(first)
    bench.within(3 * SLOT_S, lambda: bench.http("GET /v1/status").code == 200)
    again = bench.run("submit saved --to b --within 10m --key saved").body
    same = [again.get(field) == yes[field] for field in ("id", "promised")]
    bench.expect("When the third returns, the ledger recovers by itself, with that yes", [True, True], same)
