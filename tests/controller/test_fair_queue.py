from collections import Counter

from duecast.controller.planning.fair_queue import FairQueue


def serve(queue: FairQueue[tuple[str, float]], count: int) -> Counter[object]:
    """Each item is its lane and what it costs."""
    served: Counter[object] = Counter()
    for _ in range(count):
        lane, cost_s = queue.pop()
        queue.charge(lane, cost_s)
        served[lane] += 1
    return served


def fill(queue: FairQueue[tuple[str, float]], lane: str, cost_s: float) -> None:
    for _ in range(1000):
        queue.push(lane, (lane, cost_s))


def test_lanes_share_time_and_not_turns() -> None:
    queue: FairQueue[tuple[str, float]] = FairQueue()
    fill(queue, "dear", 64)
    fill(queue, "cheap", 1)
    assert serve(queue, 650) == {"dear": 10, "cheap": 640}


def test_a_newcomer_goes_next_but_has_saved_nothing_up() -> None:
    queue: FairQueue[tuple[str, float]] = FairQueue()
    fill(queue, "storm", 1)
    serve(queue, 500)
    fill(queue, "newcomer", 1)
    assert serve(queue, 1) == {"newcomer": 1}
    assert serve(queue, 100) == {"storm": 50, "newcomer": 50}
