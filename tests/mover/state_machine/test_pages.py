"""However much a site holds, each inventory is small enough for a controller to take."""

import msgspec

from duecast.model.chunks import MAX_CHUNKS, from_runs
from duecast.model.dataset import Dataset
from duecast.model.orders import MAX_INVENTORY_BYTES, Inventory
from duecast.mover.state_machine.stock import Stored
from tests.mover.state_machine.story import Story


def test_very_many_datasets_and_scattered_chunks_are_all_reported() -> None:
    story, every_other = Story(), int("01" * (MAX_CHUNKS // 2), 2)
    held = {f"{number:064x}": every_other if number % 5000 == 0 else 1 for number in range(50_000)}
    for id_, chunks in held.items():
        story.core.holds(Stored(Dataset(id_, "data", chunks.bit_length(), 1), chunks, landed=chunks == 1))
    pages = [story.inventory(full=True)]
    while pages[-1].more:
        pages.append(story.inventory())
    messages = [msgspec.msgpack.encode(page) for page in pages]
    assert max(map(len, messages)) <= MAX_INVENTORY_BYTES
    read = [msgspec.msgpack.decode(message, type=Inventory).holdings for message in messages]
    assert {id_: from_runs(holding.runs) for holdings in read for id_, holding in holdings.items()} == held
    assert not any(holding.landed for holding in read[0].values())
