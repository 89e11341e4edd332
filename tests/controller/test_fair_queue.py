from collections import Counter

from duecast.controller.planning.fair_queue import FairQueue


def serve(queue: FairQueue[float], count: int) -> Counter[object]:
    """Each item is what it costs."""
    served: Counter[object] = Counter()
    for _ in range(count):
        popped = queue.pop(lambda _: True)
        assert popped
        queue.charge(*popped)
        served[popped[0]] += 1
    return served


def fill(queue: FairQueue[float], lane: str, cost_s: float) -> None:
    for _ in range(1000):
        queue.push(lane, cost_s)


def test_lanes_share_time_and_not_turns() -> None:
    queue: FairQueue[float] = FairQueue()
    fill(queue, "dear", 64)
    fill(queue, "cheap", 1)
    assert serve(queue, 650) == {"dear": 10, "cheap": 640}


def test_a_newcomer_goes_next_but_has_saved_nothing_up() -> None:
    queue: FairQueue[float] = FairQueue()
    fill(queue, "storm", 1)
    serve(queue, 500)
    fill(queue, "newcomer", 1)
    assert serve(queue, 1) == {"newcomer": 1}
    assert serve(queue, 100) == {"storm": 50, "newcomer": 50}


def test_a_held_lane_blocks_no_other() -> None:
    queue: FairQueue[str] = FairQueue()
    queue.push(1, "held")
    queue.push(2, "free")
    assert queue.pop(lambda item: item == "free") == (2, "free")
    assert queue.pop(lambda item: item == "free") is None
    assert len(queue) == 1
