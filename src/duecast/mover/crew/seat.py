"""Who leads a crew. It is settled in the store that they share, by renames, so it needs no controller and no majority.

    crew/lead@TERM@BEAT@ADDRESS    the lead renames it at every beat. Another does, once it has stood still for a lease.
    crew/door@TERM                 a link to the store, and the lead's only way in. Its successor renames it.
    crew/unheard                   left by a mover that reaches a controller, but not the lead

Of two renames of one name, one fails. So a beat that succeeds shows that nobody has taken over, and that nobody will
for a lease. What touches the store may block.
"""

import math
import time
import uuid
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from duecast.mover.store.disk import CREW
from duecast.mover.store.files import delete_tree, sync_path

WAIT_FACTOR = 1.05
"""Others wait this much longer than a lease, in case their clocks are fast."""


class Token(NamedTuple):
    term: int
    beat: int
    address: str

    @property
    def name(self) -> str:
        return f"lead@{self.term}@{self.beat}@{self.address}"


class Seat:
    def __init__(self, store: Path, address: str, lease_s: float) -> None:
        self._folder, self._address, self._lease_s = store / CREW, address, lease_s
        self.token: Token | None = None
        """As last seen."""
        self.until_s = -math.inf
        """When this mover's lease ends, on its monotonic clock."""
        self._since_s = self._looked_s = 0.0

    @property
    def door(self) -> Path:
        assert self.token
        return self.door_of(self.token.term)

    def door_of(self, term: int) -> Path:
        return self._folder / f"door@{term}"

    def holds(self) -> bool:
        return time.monotonic() < self.until_s

    def stale_in_s(self) -> float:
        return self._since_s + WAIT_FACTOR * self._lease_s - time.monotonic()

    def found(self) -> None:
        """Only a site's first mover may: another that finds no crew is more likely looking at the wrong disk."""
        if self._folder.exists():
            return
        draft = self._folder.with_name(f"{CREW}-{uuid.uuid4().hex}")
        draft.mkdir()
        try:
            (draft / Token(0, 0, "").name).touch()
            (draft / "door@0").symlink_to("..")
            sync_path(draft)
            draft.rename(self._folder)
        finally:
            delete_tree(draft)

    def look(self) -> None:
        if (now_s := time.monotonic()) - self._looked_s > self._lease_s:  # what held up this mover may hold up the lead
            self._since_s = max(self._since_s, now_s - self._lease_s / 2)
        names = (path.name.split("@", 3) for path in self._folder.iterdir() if path.name.startswith("lead@"))
        token = max((Token(int(term), int(beat), address) for _, term, beat, address in names), default=self.token)
        if token != self.token:
            self.token, self._since_s = token, time.monotonic()
        self._looked_s = time.monotonic()

    def take(self) -> bool:
        """If the token has stood still for long enough, or nobody has ever led."""
        token = self.token
        if token is None or (token.term and self.stale_in_s() > 0):
            return False
        if not self._move(Token(token.term + 1, 0, self._address)):
            return False
        for door in self._folder.glob("door@*"):
            if int(door.name.partition("@")[2]) <= token.term:  # or this mover has been overtaken already
                with suppress(FileNotFoundError):
                    door.rename(self.door)
                    return self.holds() or self.beat()  # a network file system can take a minute over a rename
        self.until_s = -math.inf
        return False

    def beat(self) -> bool:
        """Returns False if another has taken over."""
        assert self.token
        return self._move(self.token._replace(beat=self.token.beat + 1))

    def give_up(self, rest_s: float) -> None:
        """Leaves the seat to the others for this much longer than they leave it to anyone."""
        self.until_s, self._since_s = -math.inf, time.monotonic() + rest_s

    def note_unheard(self) -> None:
        (self._folder / "unheard").touch()

    def take_unheard(self) -> bool:
        try:
            (self._folder / "unheard").unlink()
        except FileNotFoundError:
            return False
        return True

    def _move(self, token: Token) -> bool:
        assert self.token
        before_s = time.monotonic()
        try:
            (self._folder / self.token.name).rename(self._folder / token.name)
        except FileNotFoundError:
            self.until_s = -math.inf
            return False
        self.token, self.until_s, self._since_s = token, before_s + self._lease_s, time.monotonic()
        return True
