from duecast.planner.replica import SHARED, Feed, Replica, difference
from tests.controller.state_machine.stage import CALLER, Stage

BY_KEY = {"promises", "holdings", "landed", "timetable", "site_time", "disks", "plans"}
FROM_THE_START = {"topology", "settings", "backbone", "now_s", "now_round", "first_round"}
OWN = {"changed", "touched", "rejected_plans", "_drafts", "_sandboxed"}


def test_every_attribute_of_a_planner_is_replicated_or_known_not_to_matter_to_a_search() -> None:
    assert set(vars(Stage("a-b").core.planner)) <= {*SHARED, *BY_KEY, *FROM_THE_START, *OWN}


def test_a_replica_catches_up_while_the_planner_changes_between_the_slices_of_its_snapshot() -> None:
    stage = Stage("a-b b-c a-c")
    views = [stage.promise("a", "b c", 2, 2000) for _ in range(250)]
    feed, replica = Feed(stage.core.planner), Replica()
    for number, part in enumerate(feed.snapshot()):
        replica.apply(part)
        stage.core.cancel(views[40 * number % 250].id, CALLER, stage.now_s)
        stage.verify("b", stage.promise("a", "b", 3, 500).dataset, 0b101)
        stage.declare("a-b", 1 / (2 + number), failure=True)
        if update := feed.take():
            replica.apply(update)
    assert not difference(stage.core.planner, replica.planner)
    stage.promise("a", "b", 1, 500)
    assert difference(stage.core.planner, replica.planner)
