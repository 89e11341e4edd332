# Room for urgent copies

**The problem.** First come, first served favours whoever asks furthest ahead. Of the copies that are due within three hours,
69% land on `steady` and 14% on `overload`, while all of those with half a day land on `steady`. The opt-in
`urgent_share = 0.2` raised that to 85 and 54%. We wanted 88 and 50%, for at most 3% of the volume.

All figures are whole runs, for seeds 1 and 2: the share of urgent copies that land, and then on-time PB.

## Three ideas that did not help

| | `steady` | `overload` |
|---|---|---|
| No policy | 68, 71%; 532, 548 | 15, 14%; 755, 742 |
| A share of 0.2 | 85, 92%; 531, 546 | 54, 56%; 739, 728 |
| ... of 0.3 | 86, 93%; 531, 543 | 56, 57%; 736, 717 |
| A learned share: twice each link's recent urgent demand, at most 0.3 | 85, 92%; 529, 543 | 56, 56%; 730, 726 |
| ... four times | 86, 93%; 530, 542 | 56, 56%; 728, 722 |
| Repacking, and no policy | 66, 68%; 531, 549 | 12, 14%; 759, 751 |
| Repacking, and a share of 0.2 | 87, 94%; 530, 544 | 53, 55%; 752, 735 |

**A learned share** counted every urgent request, accepted or not, against the links of its cheapest tree, with a memory of six
hours. It behaved like a fixed share of 0.3: on the bottlenecks it sat at its cap, and elsewhere a share makes no difference. On
three published backbones it gave exactly the figures of 0.3. It would also have let one caller's refused requests worsen another's answer.

**Repacking** moved eight patient plans in every slot out of the next three hours, where it could. We had expected that to let
urgent requests in. But the room that it frees goes to whoever asks next, and that is mostly another patient request: without the
policy *fewer* urgent copies landed. With it, two points more did on `steady` and one fewer on `overload`. The older kind of repacking, for cheaper
trees, was no better (12 and 13% on `overload`, against 14). Both add about 1% of volume under overload, for a quarter more CPU
and a further search whose results the leader must validate.

Both trials are in 30a10db, and were removed in 0130d6e.

## The share was not being kept

That 0.3 did no better than 0.2 was the clue. So we printed what the full cut had free at each urgent refusal on `steady`. From hour 27 to hour 36,
it was a few TB in the next three hours, where the policy should have kept 185. Twelve hours ahead there were hundreds.

The policy looked only at requests that booked something within the next three hours. Those due in four to eight hours
booked none of them, passed, and sold out hours four to eight. Then the clock moved on, and those were the next three hours.

So a patient request must now leave the same amount free *by its own deadline* too, on each link that it uses.

| What must stay free by its deadline | `steady` | `overload` | Germany50 | COST266 |
|---|---|---|---|---|
| No policy | 69, 71%; 530, 547 | 12, 15%; 750, 746 | 60%; 85.2 | 61%; 56.3 |
| Nothing, as before | 84, 91%; 531, 544 | 54, 55%; 745, 732 | 81%; 82.9 | 66%; 55.3 |
| **A fifth of three hours** | 93, 94%; 531, 542 | 56, 56%; 739, 730 | 85%; 82.8 | 71%; 54.3 |
| A fifth of six hours | 96, 98%; 529, 541 | 58, 58%; 739, 733 | 86%; 81.2 | 75%; 54.0 |
| A fifth of its whole window | 97, 98%; 532, 538 | 64, 67%; 742, 740 | 90%; 75.5 | 75%; 48.6 |

The last row is the best on the reference workloads, and costs 11 to 14% on the other two backbones. The one that we chose needs
no new number, and costs 3 to 4% there.

## The result

With `urgent_share = 0.2` at a159f2d, for seeds 1, 2 and 3. The referee and the audit pass every run.

| | Due within 3 h that land, % | ... without the policy | On time, PB | Cost in volume, % | Under 10 TB that land, % | Over 50 TB | Due after 12 h |
|---|---|---|---|---|---|---|---|
| `steady` | **92**, 96, 93 | 69, 68, 68 | 529, 541, 533 | 0.7, 1.4, 0.4 | 89, 90, 86 | 69, 64, 73 | 100 each time |
| `overload` | **56**, 57, 55 | 16, 14, 13 | 752, 733, 737 | 0.3, 1.4, 0.9 | 45, 48, 48 | 9, 10, 10 | 39, 40, 41 |
| `urgent` | 78, 79, 78 | 74, 71, 68 | 347, 357, 353 | 3.2, 3.7, 3.2 | | 72, 69, 68 | |

Seed 1 of `overload` was lucky: a few commits earlier it landed 738 PB, for a cost of 1.9%.

The policy has losers. Under overload fewer small copies land, because room that is kept for urgent ones refuses patient ones of
any size. It stays opt-in, and `deploy/cluster.toml` recommends it.
