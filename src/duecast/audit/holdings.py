"""The audit's account of one accepted request."""

from duecast.audit.backbone import Arc
from duecast.audit.history import Accepted, OnTrack, WillMiss
from duecast.model.chunks import Chunks, span
from duecast.model.scenario import ScenarioRequest


class Copy:
    def __init__(self, request: ScenarioRequest, answer: Accepted) -> None:
        self.request, self.answer = request, answer
        self.whole = span(0, answer.chunks)
        self.held: dict[str, Chunks] = {request.source: self.whole}
        self.completed_s: dict[str, float] = {}
        self.warnings: dict[str, list[WillMiss]] = {}
        """For each destination that was ever warned, the warnings that stood when the promise fell due."""
        self._dropped: dict[str, Chunks] = {}
        self._doubtful: dict[str, Chunks] = {}

    def volume_tb(self, chunks: Chunks) -> float:
        last_tb = self.request.size_tb - (self.answer.chunks - 1) * self.answer.chunk_tb
        has_last = chunks.bit_length() == self.answer.chunks
        return (chunks.bit_count() - has_last) * self.answer.chunk_tb + has_last * max(0.0, last_tb)

    def receive(self, arc: Arc, chunks: Chunks) -> Chunks:
        """Returns the chunks that the receiver surely held already."""
        site = arc[1]
        held = self.held.get(site, 0)
        self.held[site] = held | chunks
        if doubtful := self._doubtful.get(site, 0):
            self._doubtful[site] = doubtful & ~chunks
            held &= ~doubtful
        return held & chunks

    def drop(self, site: str, chunks: Chunks) -> None:
        held = self.held.get(site, 0)
        self.held[site] = held & ~chunks
        self._dropped[site] = self._dropped.get(site, 0) | held & chunks

    def swap_disk(self, site: str, *, empty: bool) -> None:
        """An old disk may have any chunk that the site ever verified, so each may be served, or fetched once more."""
        if site in self.held:
            self.drop(site, self.whole)
            self.held[site] = self._doubtful[site] = 0 if empty else self._dropped[site]

    def hear(self, event: WillMiss | OnTrack) -> None:
        if event.t >= self.answer.promised_s:
            return
        if isinstance(event, WillMiss):
            self.warnings.setdefault(event.site, []).append(event)
        elif event.site in self.warnings:
            self.warnings[event.site] = []

    def late(self) -> list[str]:
        due_s = self.answer.promised_s
        return [site for site in self.request.destinations if self.completed_s.get(site, due_s + 1) > due_s]
