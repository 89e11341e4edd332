# How hard to look before saying no

**This entry describes an earlier version.** Since then, the rations have been replaced by one budget for each search. See [plain-planner.md](plain-planner.md).

**The problem.** A yes usually takes one tree and 2 ms. A no took about 300 trees: four attempts, then lifting other
promises, then the search for an offer. Under overload five answers in six are a no, and at first twelve simulated hours
of it did not finish in 200 s. A profile put 42% of the time into lifting, and 24% into offers.

**What the effort buys** depends on the load, which we had not expected.

| | `urgent` | `overload`, first 8 hours |
|---|---|---|
| Lifts that end in a yes | 31 of 116 | 17 of 899 |
| PB without lifting | 343 | 203.3 |
| PB with it | 360 | 204.0 |

Under overload more effort even loses. In the first 36 hours, with no lifting at all:

| Search | Accepted PB | Copies under 10 TB accepted |
|---|---|---|
| four attempts of up to 100 trees | 436 | 50% |
| **one attempt of up to 16 trees** | **444** | **61%** |
| one attempt of up to 8, giving up at the first empty tree | 432 | 53% |

A long search lets a huge copy sweep up every leftover by long detours, and later copies would have used those links
better.

**Options.**

1. *Lift only as much as the newcomer is short of.* It about halved the p99 on `urgent`, but eight runs of it landed 349
   to 360 PB where seven with whole lifts landed 353 to 367, with other settings varying in both. Volume comes first. It is in 15ceed1, and was removed.
2. *Always search briefly.* It costs 5% on `urgent`.
3. **Ration the failures.** Every request gets the quick search. The long one runs while a ration lasts: 20 failures,
   and one more every fourth slot. Where a no is rare, every request gets the long search. Under overload, or a storm
   of impossible requests, few do. Successes and quotes do not count.

That was not enough. An independent check saw answers take 13 s on nine sites, after a burst of refusals: twenty failed
negotiations in a row. So there is a second ration, of three searches and then one every 3 s, which quotes spend too. The
same run had a single step of 3 s. Real holdings are in hundreds of fragments, and each got trees of its own; now all the
chunks that the same sites hold are routed together.

A ration counts searches and not seconds, so a simulation can be repeated exactly. Its cost is that the same request
may fit in a quiet cluster and get "no plan was found" in one that is refusing all the time.

Repairs have a ration too, of five failures after a fault. Seeded trials showed the need: on a small backbone a failed
negotiation takes a third of a second, and one planned change of capacity could have run 1,500 of them in one step.

Promises whose time is over, or whose only copy is lost, get no search at all: with a fault every five minutes, retrying
them took four fifths of a simulation's time.

**Offers** are searched roughly, and the later deadline is within about a tenth of the earliest that the search can
reach; `--asap` goes to 2%. A search need not find the same plan twice, so an offer's plan is remembered, starts one
round later than it could, and is put to the checker when the offer is taken.

## On a thousand sites

The limits above counted trees, and a tree on 1,000 sites costs 25 times what it does on 40. With deadlines of minutes, one
refusal there held the leader's thread for up to 11 s (busy machine), which is longer than a site may be silent. Now the
long search and the refining of an offer each have an allowance of work, in which a tree costs as much as the backbone has
links. The same refusals take 0.3 to 0.7 s. The price is that on such a backbone the long search does little.

Offers also use trees without local search. On 24 refusals from `overload`, the search for a later deadline took 10 ms
instead of 18, and found deadlines as early (1.90 times the wait that was asked for, against 1.92).
