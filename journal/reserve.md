# The reserve, and what to give up

**This entry describes an earlier version.** Since then, the default has become a flat 10%, and the tests below were repeated with it. See [plain-planner.md](plain-planner.md).

**The problem.** A timetable booked to the last chunk breaks a promise at the first loss, and leaves real movers no slack
for a hop ([hops.md](hops.md)). The starting design found slack nearly free, since work ahead uses it.

**The test** (`python -m bench.reserve steady.json`): at `steady`'s peak, hour 57.4, with about 1,200 requests active,
take 40% from a link for two hours while requests go on arriving.

| Reserve | Each of the 20 busiest links | All 130 links at once | `steady` | `overload` | `urgent` |
|---|---|---|---|---|---|
| **0.15, the default** | no miss, no warning | 271 destinations missed, 737 warned | 529 PB | 750 | 359 |
| 0.45 | not run | no miss, no warning | 518 | 705 | 295 |

Since then a third of the reserve can be [lent](elbow-room.md). Both tests were repeated at b19e566 and 2de89d7 with the same result, the second
with `--elbow-room 0`, which that setting now needs. The volumes are from 3a5bed5 and 39a9697. The run on all links with the default shows that the test can fail.

**Why 0.15.** A site with four links loses a tenth of its capacity with 40% of one, and the smallest sites here have
five. A round's reserve is then 3.6 chunks, which covers what is already on the wire. We did not try less: the fluid
model puts a reserve of 0.05 at under 2% more volume, and real movers on a busy machine needed the slack.

**Why 0.45 and not 0.40.** After the loss the hops still need some slack, and bookable capacity comes in whole chunks.
It costs 2% on `steady`, 6% on `overload` and 18% on `urgent`, where the rate that can be promised is what counts. While such a loss
lasts, promises are `at_risk`, since they then live on the reserve.

We did not build a reserve that varies with the distance in time. It cannot be thinner in the near future, where hops
need it; and a thinner one far ahead becomes a thin one near, unless work ahead happens to clear it.

## A site that is down

The plain rule is that a destination which is down cannot be planned for, so it will miss. But a site is down for
minutes or hours, and most deadlines are later than that: the warnings would nearly all be false. So a site that is down
is modelled as links with no capacity for the next slot, and their usual capacity after that. Its promises keep their
bookings, and are `at_risk`. Each replan slides the gap forward, and only when the bookings no longer fit is the miss
known. Plans avoid sending *through* such a site unless there is no other way.

`stormy`, seed 1, at 39a9697: **134 of 61,017 destinations missed (0.22%), 3 false alarms, no promise broken.**

| Cause | Missed | Least notice | Median notice |
|---|---|---|---|
| mia, mil, fra or icn down, and back with an empty disk | 101 | 4 m 35 s | 8 m to 18 h, by site |
| maa, osl or hel down across the deadline | 33 | 3 m 48 s | 6 to 7 m |
| any link's loss or cut; any failover | 0 | | |

At 6a138c1 it was 108 of 61,149, by the same seven faults, again with 3 false alarms.

At 9d1a892, and again at 2de89d7, it is **131 of 61,736 (0.21%), with 2 false alarms,** and neither the audit nor the referee finds a promise broken. These totals
are the same as at c272ce2, before [the work on causes](true-causes.md).

| Cause, as the audit has it | Missed | Least notice | Median notice |
|---|---|---|---|
| mia, mil, fra or icn down, and back with an empty disk | 70 | 4 m 47 s | 7 m to 18 h, by site |
| maa, hel, osl or yul down | 61 | 3 m 47 s | 5 to 8 m; 9 h 41 m for yul's two |

The long notices are sources that lost the only copy. The price of few false alarms is the short notice for the others,
though they were `at_risk` from the moment the site fell silent. A link is treated the other way, as staying low, because
an operator who declares a loss expects to hear at once what it costs. Where losses last only a slot or two that gives
many false alarms ([lab-faults.md](lab-faults.md)), so a fresh silence is now [only a risk at first](strict-judges.md#fewer-false-alarms).

## Giving up

Of the promises that crowd a link, the one that frees most for each destination lost goes first. The first version
stopped there. A test on real processes then showed it giving up three promises where two would do, and selling the
room to a newcomer: a promise was tried before the others had made way. Now everything that was given up is tried once
more at the end of the repair. The rule is greedy, and we have not measured it against an exact solve.

With 40% gone from every link at the default reserve, the longest repair took 8.6 s. For what newcomers get meanwhile, see
[strict-judges.md](strict-judges.md).
