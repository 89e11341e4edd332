import gc

from duecast.controller import collector


def test_no_collection_looks_at_all_of_a_large_heap() -> None:
    gc.collect()
    gc.freeze()
    with collector.bounded(lambda _: None):
        heap = [[[] for _ in range(1000)] for _ in range(4000)]  # type: ignore[var-annotated]
        assert len(gc.get_objects()) < 1000 * len(heap) / 2
