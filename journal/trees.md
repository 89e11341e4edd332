# Trees: dual ascent, then one local move

Every admission asks 5 to 50 times for the cheapest directed tree from the holders of a stripe to the destinations.
Prices differ by direction and span orders of magnitude, and a tree may be only so deep, since each hop costs a round.
So the method has to be near the optimum, take about 100 µs on 40 sites, and never miss a tree that exists.

## Result

`python -m bench.steiner PACE_FOLDER`, with the one setting that the planner uses. The optimum is PACE's published one,
or HiGHS on a flow model with a copy of each link for each depth (`bench/exact_tree.py`, itself tested against trying
every forest). The backbone cases were drawn afresh after the method was chosen; the PACE ones were looked at while
choosing.

| Graphs | Cases | Mean over optimum | Worst | Microseconds |
|---|---|---|---|---|
| PACE 2018, small (target 1.02, aim 1.005; DCCast's heuristic gets 1.022) | 30 | **1.0025** | 1.062 | 487 |
| 40 sites, depth at most 4 | 90 | 1.0046 | 1.046 | 113 |
| 40 sites, depth at most 6 | 90 | 1.0125 | 1.215 | 162 |
| 40 sites, depth at most 8 | 90 | 1.0045 | 1.069 | 156 |
| 40 sites, depth at most 10 | 90 | 1.0022 | 1.056 | 130 |
| 40 sites, no limit | 90 | 1.0004 | 1.018 | 90 |
| 1,000 sites, depth at most 10, 15, no limit | 270 | not solved exactly | | 1,870, 2,400, 2,510 |

The kernels compile in about 8 s, once. The weak spot is a limit that binds hard but still leaves choices (6 here).

## The method

1. Dual ascent gives a floor and a first tree (`planner/graph/steiner/ascent.py`).
2. Targets that are too deep are cut off and connected again.
3. Each target and fork looks for a cheaper path from the rest of the tree, until none finds one (`search.py`).
4. Unless the tree is within 1% of the floor, steps 2 and 3 are repeated from an empty tree, nearest target first and
   then farthest first, and the cheapest of the three is kept.

Steps 2 and 3 are the same search. Its one idea is that a new path may pass *through* the tree and is refunded the
links that it replaces. That covers turning a subtree round, which matters because the two directions have different
prices, and lifting a deep branch, which is why a tree is found whenever one exists.

## What was compared

Mean cost over the optimum, then microseconds, on an earlier draw of cases. For 1,000 sites the base is the best tree
that any method found, which flatters them all.

| Method | PACE | 40 sites | 40 sites, depth 6 | 1,000 sites, depth 15 |
|---|---|---|---|---|
| Nearest first by cost, on a layered graph (the first version, 8645f52) | 1.020 | 1.068 | 1.151, 35 | 1.067, 1,330 |
| ... with local search | 1.005 | 1.005 | 1.024, 88 | 1.022, 1,630 |
| Farthest first | 1.056 | 1.112, 34 | 1.120, 39 | 1.085, 390 |
| ... with local search | 1.018 | 1.011, 75 | 1.036, 57 | 1.031, 650 |
| Farthest first and nearest first, with local search | 1.009 | 1.004, 129 | 1.012, 96 | 1.012, 1,070 |
| Dual ascent, narrowest cut at every step | 1.048 | 1.014, 59 | 1.067, 74 | 1.053, 19,500 |
| Dual ascent, a target keeps its turn until its cut doubles | 1.045 | 1.013, 40 | 1.068, 56 | 1.060, 900 |
| ... with local search | 1.004 | 1.001, 69 | 1.022, 75 | 1.014, 1,110 |
| **... and two starts from an empty tree** | 1.004 | 1.0005, 99 | 1.010, 150 | 1.006, 2,010 |
| ... or ten random kicks | 1.001 | 1.0004, 219 | 1.010, 431 | 1.007, 3,380 |
| Ten starts and a hundred kicks | 1.000 | 1.0001, 1,480 | 1.001, 3,730 | 1.000, 20,900 |

- **Nearest first is misleading on PACE.** It scores 1.02 there, on symmetric weights, and 1.07 to 1.15 on ours.
- **Wrong guess: that dual ascent would be nearly enough.** Alone it is worse than nearest first on PACE. The local
  search is what closes the gap, from any start. The ascent stays because it is the best start when the limit is
  loose, and because its floor says when to stop.
- **Strictly narrowest-cut-first is a trap.** Targets keep overtaking each other, and each turn searches its cut
  again. Letting a cut double is 20 times faster on 1,000 sites, and no worse after local search.
- **Inserting a new fork** as a second move was built and dropped: it changed the mean by at most 0.002 on the
  backbones, and by 0.0001 on PACE after the ascent.
- **Random kicks** gain as much as further starts, in twice the time or more when the limit binds, and need a
  random number generator inside the planner.
- Skipping numba's reference counts in kernels that make no arrays (`leaf_kernel`) saved about a fifth on 40 sites.
