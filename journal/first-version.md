# The first version

The tag `first-version` is commit `a900c90`. It is the first commit that was shown to pass `smoke`, `desk`, `fullsize` and
`collaboratory` in full, with no violation, under 1% refused and a headline above 12 dB. Later gains are measured against it.

| workload, seed | headline | median |
|---|---|---|
| `smoke` | 48 | 48 |
| `desk` 1 | 42.7 | 48 |
| `fullsize` 1 | 26.7 | 48 |
| `collaboratory` 3 | 33.1 | 41.6 |

[figures-of-0.2.0.md](figures-of-0.2.0.md#measured) has the method. This version already has cubes, regions and the price, since
all three were built side by side with the plain layout; [layout.md](layout.md) compares them.

## Earlier candidates

| commit | development machine, `collaboratory` 1, first 30 s | second machine, whole runs |
|---|---|---|
| `7ad83f1` | headline 17.6, median 40.0 | seed 1: headline 0, median 22.7, 2.3% refused |
| `93c2208` | 23.2, 39.6 | seeds 1 and 2: 0 and 0, medians 22.6 and 25.2, 1.5% and 0.7% refused |
| `2629aba` | not run | seeds 1 to 3: 6.3, 0 and 0, medians 22.8, 22.9 and 16.7, 1% to 10% refused |

On the second machine `a900c90` itself gave 11.8 and 27.2 with 0.8% refused, just short of the 12 dB. That machine turned out
to have Zen 3 cores, without AVX-512.

The wrong guess was that two 32-core machines would give the same figures. Slowed holders get a share of a core, so the
fleet is only as fast as the machine's cores, and at half the speed floors alone nearly fill it. The gap was first put down
to the brick cache ([holder-costs.md](holder-costs.md)), but it remained after that was fixed. Compare commits on one
machine, in turn.
