"""A real run has more witnesses than its history: the clients, the disks and the kernel."""

from collections.abc import Callable
from pathlib import Path

import pytest
from msgspec.structs import replace

from duecast.audit import audit_run
from duecast.audit.backbone import Backbone
from duecast.audit.history import Accepted, Claim, Proof, Settings
from duecast.audit.holdings import Copy
from duecast.audit.proofs import flaw_in_proof
from duecast.audit.run import Call, Injection
from duecast.audit.trees import digest_tree
from tests.audit.story import RealRun, find, hop, scenario, warning


def broken(run: RealRun) -> set[str]:
    return set(audit_run(run.write()).broken)


def test_a_faultless_run_has_evidence_for_every_check(tmp_path: Path) -> None:
    report = audit_run(RealRun(tmp_path).write())
    assert {row.verdict for row in report.checks} == {"kept"}
    assert report.score.wire_per_payload == pytest.approx(1.05)


def also(call: Call) -> Callable[[RealRun], object]:
    return lambda run: run.calls.append(call)


PLANTS: dict[str, tuple[str, Callable[[RealRun], object]]] = {
    "a yes is forgotten": ("yes_survives", also(Call("get", "r1", 900, 0, "not_found"))),
    "a retry books twice": ("yes_survives", also(Call("submit", "r1", 900, 0, "accepted", "id3", 3000))),
    "a no turns into a yes": ("yes_survives", also(Call("submit", "r2", 900, 0, "accepted", "id2", 3000))),
    "a yes is never read back": ("yes_survives", lambda run: run.calls.pop()),
    "a promise moves": ("promise_stands", also(Call("get", "r1", 900, 0, "accepted", "id1", 3075))),
    "shown complete early": ("complete_is_whole", also(Call("get", "r1", 900, 0, "accepted", "id1", 3000, ("fra",)))),
    "a flipped bit": ("files_match", lambda run: (run.path / "fra/data").write_bytes(b"the same everywherd")),
    "a replica is gone": ("files_match", lambda run: (run.path / "fra").rename(run.path / "elsewhere")),
    "a replica is not shown": ("files_match", lambda run: run.trees.pop()),
    "a wrong digest": ("files_match", lambda run: run.trees.append(replace(run.trees.pop(), digest="0" * 64))),
    "forwards before it holds": ("serves_verified", lambda run: find(run.history, "transfer", 1).update(start=880)),
    "a chunk crosses twice, unreported": ("wire_matches", lambda run: run.wire.update({("ams", "hub", 5): 50_000_000})),
    "a transfer never crossed": ("wire_matches", lambda run: run.wire.update({("ams", "hub", 2): 150_000_000})),
}


@pytest.mark.parametrize(("check", "plant"), PLANTS.values(), ids=PLANTS)
def test_a_planted_violation_fails_its_check(tmp_path: Path, check: str, plant: Callable[[RealRun], object]) -> None:
    run = RealRun(tmp_path)
    plant(run)
    assert broken(run) == {check}


def test_the_kernel_sees_a_declared_cut_ignored_though_the_history_hides_it(tmp_path: Path) -> None:
    run = RealRun(tmp_path)
    run.faults.append(Injection("link_capacity", 100, 550, a="ams", b="hub", gbps=30))
    assert not broken(run)
    run.wire["ams", "hub", 1] = run.wire.pop(("ams", "hub", 2))
    assert broken(run) == {"wire_fits"}


def test_a_digest_stands_in_for_a_deleted_replica(tmp_path: Path) -> None:
    run = RealRun(tmp_path)
    run.trees.append(replace(run.trees.pop(), path="deleted", digest=digest_tree(tmp_path / "fra")))
    assert not broken(run)


@pytest.mark.parametrize("frozen_s", [(700, 888), (850, 888), (700, 820)])
def test_no_chunk_outlives_its_sender_not_even_at_a_frozen_receiver(
    tmp_path: Path, frozen_s: tuple[float, float]
) -> None:
    run = RealRun(tmp_path)
    run.faults += [Injection("site_down", 800, 1000, site="ams"), Injection("site_freeze", *frozen_s, site="hub")]
    assert broken(run) == {"transfers_fit"}


@pytest.mark.parametrize(
    "fault",
    [
        Injection("site_down", 100, 405, site="lon"),
        Injection("site_down", 100, 500, site="lon"),
        Injection("site_freeze", 100, 500, site="lon"),
        Injection("site_cut_off", 100, 500, site="lon"),
        Injection("link_loss", 100, 405, a="lon", b="fra"),
        Injection("link_loss", 100, 500, a="lon", b="fra"),
    ],
)
def test_a_proof_may_rest_on_no_fault_but_a_declared_rate(tmp_path: Path, fault: Injection) -> None:
    run = RealRun(tmp_path)
    find(run.history, "refused")["proof"] = {"sites": ["fra"], "start": 450, "end": 3000, "claims": []}
    run.faults = [fault]
    assert broken(run) == {"proof_holds"}
    run.faults = [Injection("link_capacity", 100, 500, a="lon", b="fra")]
    assert not broken(run)


@pytest.mark.parametrize(("claimed_tb", "holds"), [(2.18, True), (2.2, False)])
def test_the_chunks_that_are_not_yet_reported_count_once_for_all_claims(claimed_tb: float, holds: bool) -> None:
    played, yes = scenario(), Accepted(400, "r1", 0.1, 3000, 4, 0.5)
    copies = {name: Copy(played.requests[0], yes) for name in ("r1", "twin")}
    proof = Proof(frozenset(["fra"]), 450, 3000, tuple(Claim(name, claimed_tb) for name in copies))
    backbone, settings = Backbone(played, [], grace_s=15), Settings(0, 300, 4, 0.95, 0.15)  # 0.375 TB enter in 15 s
    assert (flaw_in_proof(proof, 410, played.requests[1], copies, backbone, settings, 0.5) is None) == holds


def test_an_old_disk_may_fetch_a_chunk_once_more(tmp_path: Path) -> None:
    run = RealRun(tmp_path)
    run.faults.append(Injection("site_down", 1300, 1400, site="hub", disk="old"))
    run.history += hop("ams", "hub", 5, (0, 1))
    run.wire["ams", "hub", 5] = 52_000_000
    assert not broken(run)
    run.history += hop("ams", "hub", 6, (0, 1))
    run.wire["ams", "hub", 6] = 52_000_000
    assert broken(run) == {"sent_once"}


@pytest.mark.parametrize(
    ("fault", "excuses"),
    [
        (Injection("link_loss", 10, a="hub", b="fra"), True),
        (Injection("site_freeze", 1000, 2900, site="hub"), True),
        (Injection("site_cut_off", 1000, 2900, site="fra"), True),
        (Injection("bit_flip", 1000, 1000, site="hub"), True),
        (Injection("ledger", 500, 2900, leaderless=True), True),
        (Injection("ledger", 500, 1300, leaderless=True), False),
        (Injection("ledger", 500, 2900), False),
        (Injection("controller", 500, 600, leaderless=True), False),
        (Injection("clock", 500, site="fra"), False),
        (Injection("link_loss", 1000, a="par", b="mad"), False),
    ],
)
def test_faults_that_no_scenario_can_state(tmp_path: Path, fault: Injection, excuses: bool) -> None:
    run = RealRun(tmp_path, last_slot=11)
    find(run.history, "settings")["ahead_slots"] = 4
    run.history.append(warning(2000, "it is behind"))
    run.faults.append(fault)
    assert broken(run) == (set() if excuses else {"miss_explained"})


def test_an_answer_may_be_slow_only_while_no_controller_can_lead(tmp_path: Path) -> None:
    run = RealRun(tmp_path)
    find(run.history, "accepted").update(wait_s=30)
    run.faults = [Injection("controller", 300, 400)]
    assert broken(run) == {"prompt_answer"}
    run.faults = [Injection("controller", 300, 400, leaderless=True)]
    assert not broken(run)


def test_a_digest_sees_every_difference_that_a_user_would(tmp_path: Path) -> None:
    changes: list[Callable[[], object]] = [
        lambda: (tmp_path / "folder").mkdir(),
        lambda: (tmp_path / "folder/a").touch(),
        lambda: (tmp_path / "folder/a").write_text("x"),
        lambda: (tmp_path / "folder/a").chmod(0o755),
        lambda: (tmp_path / "folder/a").rename(tmp_path / "a"),
        lambda: (tmp_path / "link").symlink_to("nowhere"),
    ]
    digests = {digest_tree(tmp_path)}
    for change in changes:
        change()
        digests.add(digest_tree(tmp_path))
    assert len(digests) == len(changes) + 1
