# Layouts: blocks alone, cubes, and coarse regions

## The problem

A partial image for each block is 10 to 54 MB a frame, and each costs its holder a message, a set-up and packing. Blending
neighbours where they lie saves all that, but then a zoom lands on few machines. All three layouts are one piece of code:
the planner walks down the octree until some holders have all of a piece, and can draw it promptly. `policy.cluster_edge`
and `policy.region_copies` decide what holders have, so no layout had to be deleted.

## Options

Simulated `collaboratory`, 30 s, seed 1. Qualities are the score's expectations, and a frame with a missing block is 0 dB.

| layout | headline | median | first picture p50 | holders busy | gateway links busy | more disk |
|---|---|---|---|---|---|---|
| A: each block alone | 15.0 | 44.9 | 1,170 ms | 63% | 26% | none |
| B: cubes of 2³ | 23.1 | 47.4 | 1,090 ms | 57% | 14% | none |
| A with regions | 36.5 | 48.0 | 729 ms | 62% | 13% | 21% |
| B with regions (chosen) | 36.5 | 48.0 | 836 ms | 56% | 9% | 21% |
| cubes of 4³ with regions | 20.4 | 38.2 | 1,520 ms | 49% | 7% | 21% |

Regions matter most, and not for the bytes that they were meant to save. They give late work somewhere to go: without them
a piece whose three holders are slow has no coarser copy elsewhere, and ends missing or has its frame refused.

Cubes of 4³ put a whole close view on a few triples. Between single blocks and cubes of 2³ the simulator sees no difference
in quality. Cubes take a third fewer bytes and a fifth of the tasks, and on real processes they loaded in 83 s against
151 s. The real run of single blocks met a machine at twice its capacity, so its quality (a median of 37.5 dB, and 21 late
requests) decides nothing. Small datasets get single blocks, since they have too few cubes to share out.

## Blending on other nodes

It was not built. At 1 Gbit/s a gateway's link is 9% busy. At 100 Mbit/s it binds hard: floors alone are 1 to 6 MB, and
fill 60% of it. Frames also share that link fairly and not by deadline, so a later floor makes an earlier one late. [overload.md](overload.md)
has what was done about that.

## Wrong guess

That level-3 regions would make a floor nearly free. They cut its bytes and tasks tenfold, but its rays still stop at every
block face (see [floors.md](floors.md)).
