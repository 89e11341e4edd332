# A refused request has moved nothing

**The problem.** A leader can die between saving a yes and sending its orders. If nobody leads for long after that, the
yes is past keeping before anyone has heard it. So a yes that is due soon took two commits, and a successor that found
only the first was [free to say no](strict-judges.md). But the orders go out *between* the two commits. The successor
asked only whether the copy still fitted and whether it had landed anywhere. With 99 of 100 chunks at a destination, or
a destination that was cut off and went on to land it, the caller was told no for a copy that had happened. And until
the successor had decided, for up to 5 s, it held back every event, command and list of requests.

The ledger alone cannot settle this. Wherever the orders are sent, there is a last commit before them, and its leader
may die before or after sending. Only the sites know.

| Option | Nothing moves for a no | A yes that no site has heard of, after a long outage | |
|---|---|---|---|
| As before: refuse what no longer fits | no | a no | |
| Send the orders after the second commit | yes | a miss, if the second commit is the one that goes unanswered | Moves the gap by one commit. |
| A saved yes is final; one commit | yes | a miss, announced in the answer | The least code. A lead time covers a failover, but no lead time covers a lost quorum, and that is how the case was first seen: a commit is under way at most moments, so losing the quorum usually strands one. |
| Say yes once a site has confirmed its orders; one commit | yes | a no | Every urgent yes waits for a round trip to a site, up to 200 ms against 3 ms for a commit, and for ever if the sites are cut off. |
| **Refuse only with proof from the sites** | yes | a no | Chosen. |

**The rule.** The mark lists the sites that the orders were for, with the boot of each mover and the orders' term and
version. A site's first inventory to the new leader says which orders it obeys. If every listed mover has the same boot
and obeys older orders, none ever had them, and none can get them now. Then the request is refused if its first booked
round has passed, and is otherwise an ordinary yes. In every other case the yes stands: some site has the orders, is
down, or has restarted and may have acted on orders that it had not yet saved. If the outage has cost it its plan, the
answer to the retry waits for the repair, and carries the warning.

The decision needs no repair, so it is made as the inventories come in. The `accepted` event has moved to the second
commit, so there is nothing in the ledger to rewrite and no event to hold back. Only a retry of that submission waits.

A successor can fail in the same way. So a yes that stands although no site has had it takes two commits again, and a
site that has given its proof is struck from the mark before it gets the successor's orders. The first version did
neither, as [a review of the deleted tests](strict-judges.md#a-review-of-the-tests-that-a-rebuild-changed) found.

**What it costs.** A request whose first round has passed is refused even if a repair could have saved it. The refusal
says to ask again. At five-minute slots this takes an outage of at least 19 s.

**How it is checked.** The seeded trials now fail if any mover ever adopts orders that name a refused request.
`tests/controller/state_machine/test_unacknowledged.py` has the cases; the two with chunks at a destination and with a
destination that is cut off both end in a refusal on `387ceda`.
