# A thousand separate machines

**The problem.** [On one machine](thousand.md), a thousand movers share 32 cores and carry a trickle. That tests their talk,
but not whether promises hold when links are full, the network is real, and every site has its own kernel, disk and clock.
How to repeat this is in [docs/machines.md](../docs/machines.md#on-a-thousand-machines).

**No promise was broken.** Answers met their targets. The targets for plans and CPU were met under traffic, with two
exceptions, in bold below. There was **one run** at each size.

## The set-up

1,000 virtual machines were the 600 sites and 400 relays of `thousand`'s backbone, with all 3,250 links shaped to 5 Mbit/s.
900 had one core, and the 96 that the simulator found busiest had two. Four idle relays had four: three also ran a controller
and a member of the ledger, and one the timekeeper.

`python -m bench.fleet.scenario 1000 --gbps 50`, at a speed-up of 10: slots of 30 s, and 600 requests in 15.2 minutes, with
`thousand`'s sizes, fan-outs and hot sources. It differs from `thousand` in four ways.

- Deadlines are 3.6 to 12 real minutes away, so that they fall within the run: in the scenario's time up to 2 hours, not 24.
- It has 48% of `thousand`'s requests in a slot. With all of them and these deadlines, the simulator refused 8% (f9dd3c6).
- Links and sizes are halved. On 12 machines, one core carried about 70 Mbit/s, in and out together, at 55%. The busiest site
  here would need about 240 with links of 10 Mbit/s. The number of chunks, which is what the controller sees, stays the same.
- A burst on the hour takes 20 real seconds, as in `thousand`, and not 2.

## Results

| | Target | 100 machines, 9613ab8 | 1,000 machines, 90a99fa |
|---|---|---|---|
| requests accepted | | 200 of 200 | 598 of 600 |
| missed destinations; false alarms | no promise broken | 0 of 2,042; 0 | 0 of 6,727; 0 |
| the audit, and the strict outside referee | nothing broken | nothing | nothing |
| chunks moved, each checked | | 424,436 | 2,953,011, or 552 GB |
| all links together, at the peak | | about 1 Gbit/s | 7.1 Gbit/s |
| answers at the client: median, p99 | p99 within 1 s | 20 ms, 53 ms | 22 ms, 0.34 s |
| the slowest answer | within 10 s | 61 ms | 2.6 s |
| slowest mover's new plan, from a slot's start | within 3 s | 0.17 s | 0.67 s |
| ... from the leader's learning of a fault | within 3 s | 0.20 s | 0.47 s |
| ... from a takeover | within 3 s | 0.36 s | 1.9 s |
| ... from the kill of the leader | | 2.5 s | **4.6 s** |
| the leader's CPU, of one core: mean | at most 50% | 14% | 18% |
| ... in its busiest slot with traffic | at most 50% | 23% | 31% |
| ... in the slot in which 1,000 movers first connected | | | **57%** |
| the leader's memory | | 512 MiB | 592 MiB |

The simulator accepts 597 of the same requests, and lands 20.5 PB against the machines' 20.7. Three answers took over a
second, all of them held by the failover; none of the 200 happened to meet it. In its busiest slot the leader sent 1.4 MB/s,
and wrote 48 kB/s to the ledger. Its CPU includes the users' polling, and is counted for whole slots, so the killed leader's
last 23 s are missing.

## The three faults

They came in the busiest two minutes, with 121 requests active. We chose the relay and the link by the kernels' counters, a
minute before: the relay that had sent most in the last 20 s, and the link that had carried most in the last 90.

| At | Fault | How we know that it hit | What followed |
|---|---|---|---|
| 811.3 s | the relay `sjc22` killed, for 60 s | it sent 9.8 Mbit/s in its last second | called down after 7.6 s, and up 1.3 s after its restart |
| 812.0 s | `par`-`par2` cut by 40%, undeclared, for 120 s | 4.98 and 4.92 Mbit/s before, 2.92 and 2.91 after | measured as 3.0 after 8.2 s, and as whole 5.1 s after its end |
| 820.7 s | the leader killed, half a second after it had lowered that link | a new term | another led after 2.7 s |

No promise was ever shown as at risk. **From the fault itself, no new plan came within a tenth of a slot:** noticing a silent
site takes a quarter of one, a loss about as long, and an election up to 3 s. Movers carry on with their orders meanwhile.
The kill came in mid-slot; at a slot's start it would have made that slot's plan late too. And these faults are mild for
such a mesh: they took one relay of 400 and part of one link, and only eight repairs were needed in the whole run.

### Where that time goes

| Fault | Noticing it | From then to every mover's plan | With slots of five minutes, noticing takes |
|---|---|---|---|
| a site dies | 7.5 s of silence, and up to 0.4 s for the leader's tick | 0.5 s | 10 s |
| a link loses 40% | about 7.5 s of measuring, and up to 1.5 s for the mover's next report | 0.5 s | about 17 s |
| the leader dies | 2.7 s: the lease, and etcd's look at it | 1.9 s | 2.7 s |

So with real slots a tenth of one, 30 s, is enough for all three. With slots of 30 s it is not, and nearly all of the time is evidence.

- The wait for the report was needless. A loss is now reported as soon as it is sure, which should save 0.6 s on average here. The
  evidence is the same. That has a test, and has not been timed on machines.
- A takeover has no one thing to cut. Alone on a core, reading the ledger takes 0.2 s, the reports 0.1, the replan 0.7 and the
  orders 0.3. With far deadlines, [shared limits](thousand.md#far-deadlines) took it from 1.7 to 1.4 s, one run each.
- We left the waits alone. A silence under 2.5 s is less than two of the stretched beats. A closed connection would tell of a crash at
  once, but also of every restart and detour, and those would become false alarms.

## Noise, and what we did to the machines

- The network is tunnelled, with an MTU of 1,500 and round trips of about 2 ms, so **no long path was tried**. The tunnels use
  the machines' own cores. In its worst five seconds the median machine lost 1% of its time to its host, and the worst 47%.
- That network sets a path up on demand, and forgets it after half a minute. Each machine's gauge sent an empty datagram to
  its neighbours and the controllers every 5 s. We did not try without.
- At the peak the median machine was 9% busy, and the busiest 58%. No disk held more than 1.3 GB. So links of 10 Mbit/s, or
  more requests, would probably have fitted; we had machines for only one try.
- Every site knew the timekeeper's time to within 1.4 ms. The evidence was 92 MB compressed, and the audit took 160 s.

## What the preparation found

- **A no took up to 8.8 s** on 1,000 sites, in one piece, on the leader's only thread. Simulating the scenario showed it before
  any machine was started. Its searches are now bounded by work (a824d53), and the two here took 0.3 and 0.5 s.
- **Shaping by address alone** would have put a neighbour's calls to a controller on a link, where a site shares that
  controller's machine. Classes now go by the movers' ports too.
- **A pause between reading two clocks** made good transfers look early. See [the real-time run](separate-machines.md#rehearsal-in-real-time).
- **A refusal's proof failed the audit** on 12 machines. It rested on a link that had been measured lower, which 7034bb3 forbids.
- **Links that slow down with no fault,** 40 times in the real-time run, have become rare: three on 100 machines and one on
  1,000, each undone within 5 s. We had half of the machines send with BBR and half with CUBIC. All four had a BBR sender, which
  chance would give one time in 16. That is too little to act on, so the movers still leave the choice to the kernel.
- We guessed from the 100 that the leader would need over half a core at 1,000. It did not, perhaps because movers had
  meanwhile been made to report in step (d5007a1).
