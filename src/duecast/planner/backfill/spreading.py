"""On a quiet backbone, a copy to most of the sites is *spread* as a swarm would do it.

Every site takes any chunk from any neighbour, the rarest first, and the sites that the copy does not involve pass it
on too. That spends bytes and disk to save time. See journal/race.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from duecast.model.chunks import Chunks, lowest, span
from duecast.planner.state import Planner
from duecast.planner.timetable.disks import BYTES
from duecast.planner.timetable.plans import Promise

FEW_PROMISES = 12


def is_quiet(planner: Planner) -> bool:
    return len(planner.promises) <= FEW_PROMISES


def spreading_links(planner: Planner, promise: Promise) -> list[int]:
    """None, unless the copy is to most of the sites, so that the others can at worst double its traffic.

    Not a site's thin links. They would add little, and their other direction is what limits somebody.
    """
    backbone, holdings = planner.backbone, planner.holdings[promise.dataset.id]
    if not is_quiet(planner) or 2 * len(promise.destinations) <= len(backbone.names):
        return []
    capacity = planner.timetable.capacity[:, planner.first_round - planner.timetable.origin].tolist()
    own_bytes = [planner.disks.claim(site, promise.dataset.id).size_bytes for site in range(len(backbone.names))]
    roomy = planner.disks.room()[:, BYTES] + own_bytes >= 2 * sum(
        each.dataset.size_bytes for each in planner.promises.values()
    )
    links: list[int] = []
    for site, into in enumerate(backbone.links_into):
        welcome = roomy[site] or site in promise.plan.served
        if welcome and site not in planner.down and holdings.get(site) != promise.dataset.whole:
            widest = max((capacity[link] for link in into), default=0)
            links += [link for link in into if 2 * capacity[link] >= widest > 0]
    return links


class Copies:
    """How many sites have each chunk, as a binary counter: a set of chunks for each of its bits."""

    def __init__(self, holdings: Iterable[Chunks]) -> None:
        self._bits: list[Chunks] = []
        for chunks in holdings:
            self.add(chunks)

    def add(self, chunks: Chunks) -> None:
        for place, bit in enumerate(self._bits):
            self._bits[place], chunks = bit ^ chunks, bit & chunks
        if chunks:
            self._bits.append(chunks)

    @property
    def several(self) -> Chunks:
        """What more than one site has."""
        chunks = 0
        for bit in self._bits[1:]:
            chunks |= bit
        return chunks

    def rarest(self, among: Chunks, count: int) -> Chunks:
        """So many of them, or all. Of those that are equally rare, the lowest."""
        picked = 0
        for bit in reversed(self._bits):
            rarer = among & ~bit
            if rarer.bit_count() >= count:
                among = rarer
            else:
                picked, among, count = picked | rarer, among & bit, count - rarer.bit_count()
        return picked | lowest(among, count)


class Swarm:
    """Chooses which chunks of one copy a link carries. `coming` is what each site holds, or has on its way."""

    def __init__(
        self, planner: Planner, promise: Promise, links: list[int], coming: Mapping[int, Chunks], end_round: int
    ) -> None:
        self.links, self.copies = links, Copies(coming.values())
        self._backbone, self._coming = planner.backbone, coming
        self._soon_booked: defaultdict[int, Chunks] = defaultdict(int)
        """From a source. Unless the site has these by then, it takes them from there, perhaps a second time."""
        for link, _, first, end in promise.plan.until(end_round + planner.settings.rounds).tolist():
            if coming.get(self._backbone.tails[link]) == promise.dataset.whole:
                self._soon_booked[self._backbone.heads[link]] |= span(first, end)

    def choose(self, receiver: int, ready: Chunks, most: int) -> Chunks:
        """Nothing should leave the source twice, and a site's links should not all have the same to give."""
        neighbours = (self._backbone.tails[link] for link in self._backbone.links_into[receiver])
        elsewhere = Copies(self._coming.get(site, 0) for site in neighbours).several
        only_there, soon, picked = ready & ~self.copies.several, ready & self._soon_booked[receiver], 0
        for tier in only_there & soon, only_there, soon, ready & ~elsewhere, ready:
            if tier & ~picked and (count := most - picked.bit_count()):
                picked |= self.copies.rarest(tier & ~picked, count)
        return picked
