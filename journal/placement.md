# Placing blocks

A cube can be drawn at full detail only by its own three holders, and holders differ tenfold in speed. So placement sets a floor under
every zoom that no scheduler can lift. It also decides how often simultaneous failures lose data, and how fast repair can go.

## The options

`placement_bench` (`bench/placement/main.cpp`) has all five, so the losers stay there. 600 holders in six groups, speeds log-uniform over a
factor of ten, 120 timesteps of 4,096 cubes.

- *Loss* is the chance that so many random holders, down together, leave some cube with no copy. 20,000 trials, so 0.01% is two hits.
- *Repair sources* are the holders that share a cube with a given one, at the 5th percentile.
- The last three are the time to draw one cube, a 3×3×3 box of them and a whole timestep, at the 95th percentile over places. Each cube's
  work is split among its holders as well as may be. 1 is an even spread over holders of the mean speed. This is a model, with equal cubes.

| placement | triples | loss, 3 down | loss, 6 down | repair sources | one cube | 27 cubes | all |
|---|---|---|---|---|---|---|---|
| independent, uniform | 485,601 | 1.41% | 24.1% | 500 | 2.13 | 3.16 | 1.01 |
| independent, weighted by speed | 476,483 | 1.36% | 21.9% | 431 | 1.34 | 2.18 | 1.00 |
| **a fresh layout for each timestep** | 401,644 | 1.16% | 18.5% | 177 | **0.76** | **1.16** | 1.00 |
| one layout, shifted for each timestep | 4,086 | 0.01% | 0.29% | 12 | 0.76 | 1.20 | 1.00 |
| 512 triples, tiled | 512 | 0.01% | 0.03% | 2 | 0.76 | 1.15 | 1.01 |

## A stored layout, not a hash

Weighted rendezvous hashing needs no state, but its weights are measured speeds, on which no two gateways agree. Blocks of one cube that
came through different gateways would part. It also leaves the tail to chance: some cubes get three slow holders, and neighbours
share a holder. A layout deals exact shares, then swaps copies to even out the triples' speeds and to part neighbours. That makes the slow zooms
1.8 to 1.9 times as fast as weighting alone. It costs 56 ms and about 22 kB for each timestep. The hash remains for substitutes, where agreement is only nice to have.

Overviews do not care: with enough cubes, even uniform placement lets fast holders take over their slow partners' work.

## Many triples, not few

Few triples make a loss about a hundred times rarer and a hundred times larger, so the expected loss from one burst of failures is the same.
What differs is repair. With 512 triples, a slow holder has two partners, and cannot be remade faster than two links carry. With one
layout it has 12, and with fresh ones 177. Loss for good needs a third failure within one repair, and its chance goes with the square of that
time. Loaned machines leave one by one more often than in bursts, and a burst within one group is harmless anyway. Fresh layouts also follow
the fleet's present speeds and room, and repair would wear a fixed set of triples away in any case.

The price is in the table: with six holders down, about one time in five some cube of the 490,000 is unavailable. A site that expects correlated
failures across groups should reuse one layout. That is a few lines in `Layouts::create`.

## A wrong guess

The first model split each cube among its holders by speed, and every layout then took 1.9 times the ideal for a whole timestep. That was
the model. A fast holder already has more cubes, so giving it more of each counts its speed twice. The same trap waits for any scheduler
that weights a choice among three holders by speed alone, without their queues.
