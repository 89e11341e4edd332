"""Divides the links out of a site among its movers, so that the shares in force never add up to more than one.

A share is a loan. It counts until its mover says that it obeys a later grant, or until it runs out, and only what no
loan covers can be lent. So a cut always takes hold before the raise that it pays for, whoever freezes and whenever.
"""

from collections import Counter
from collections.abc import Hashable, Mapping
from dataclasses import dataclass


@dataclass(slots=True)
class _Loan:
    number: int
    until_s: float
    shares: dict[str, float]


class Shares:
    def __init__(self) -> None:
        self._loans: dict[Hashable, list[_Loan]] = {}

    def obeyed(self, member: Hashable, number: int) -> None:
        loans = self._loans.get(member, [])
        while len(loans) > 1 and loans[1].number <= number:
            del loans[0]

    def lend(
        self,
        callers: Mapping[Hashable, Mapping[str, tuple[int, int]]],
        number: int,
        ends_s: Mapping[Hashable, float],
        now_s: float,
    ) -> dict[Hashable, dict[str, float]]:
        """Each link goes to the members at which the neighbour's movers are fetching, or else are connected."""
        self._loans = {
            member: standing
            for member, loans in self._loans.items()
            if (standing := [loan for loan in loans if loan.until_s > now_s])
        }
        lent = {member: _most(loans) for member, loans in self._loans.items()}
        total: dict[str, float] = {}
        for shares in lent.values():
            for link, share in shares.items():
                total[link] = total.get(link, 0.0) + share
        granted = _wanted(callers)
        for member, shares in granted.items():
            for link, wanted in shares.items():
                own = lent.get(member, {}).get(link, 0.0)
                shares[link] = min(wanted, own + max(0.0, 1 - total.get(link, 0.0)))
                total[link] = total.get(link, 0.0) + max(0.0, shares[link] - own)
            loans = self._loans.setdefault(member, [])
            if loans and loans[-1].shares == shares:
                loans[-1].until_s = max(loans[-1].until_s, ends_s[member])
            else:
                loans.append(_Loan(number, ends_s[member], shares))
        return granted


def _most(loans: list[_Loan]) -> dict[str, float]:
    return {link: max(each.shares.get(link, 0.0) for each in loans) for loan in loans for link in loan.shares}


def _wanted(callers: Mapping[Hashable, Mapping[str, tuple[int, int]]]) -> dict[Hashable, dict[str, float]]:
    fetching, connected = Counter[str](), Counter[str]()
    for links in callers.values():
        for link, counts in links.items():
            fetching[link] += counts[0]
            connected[link] += counts[1]
    return {
        member: {
            link: counts[0] / fetching[link] if fetching[link] else counts[1] / connected[link]
            for link, counts in links.items()
            if counts[1]
        }
        for member, links in callers.items()
    }
