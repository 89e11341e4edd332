import random

import pytest

from duecast.model.errors import Invalid
from duecast.net.patches import Patches


@pytest.mark.parametrize("size_bytes", [1000, 200_000])
def test_what_has_not_changed_is_not_sent_again(size_bytes: int) -> None:
    rng, sender, receiver = random.Random(1), Patches(), Patches()
    message = rng.randbytes(size_bytes)
    assert receiver.apply(sender.make(message, (1, 1)), 2**30) == message
    for _ in range(3):
        at = rng.randrange(size_bytes)
        message = message[:at] + rng.randbytes(100) + message[at + 50 :]
        assert receiver.apply(patch := sender.make(message, (1, 1)), 2**30) == message
        assert len(patch) < 200 + size_bytes / 100


def test_a_reader_that_falls_behind_gets_whole_messages_until_it_has_caught_up() -> None:
    sender, receiver, message = Patches(), Patches(), random.Random(1).randbytes(300_000)
    frames = [sender.make(message, (1, version)) for version in range(1, 6)]
    sender.confirm((1, 2))
    frames.append(sender.make(message, (1, 6)))
    assert [len(frame) < 1000 for frame in frames] == [False, True, True, False, False, True]
    assert all(receiver.apply(frame, 2**30) == message for frame in frames)


def test_a_patch_that_is_out_of_step_or_cut_short_or_too_large_is_refused() -> None:
    sender, message = Patches(), random.Random(1).randbytes(1000)
    first, second = sender.make(message, (1, 1)), sender.make(message, (1, 1))
    astray = Patches()
    astray.apply(Patches().make(message[::-1], (1, 1)), 1000)
    for receiver, frame, most_bytes in (astray, second, 1000), (Patches(), first[:-9], 1000), (Patches(), first, 999):
        with pytest.raises(Invalid):
            receiver.apply(frame, most_bytes)
