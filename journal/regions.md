# Placing and building coarse regions

Regions are what lets an overview fit a gateway's link, so a frame waits for the slowest holder of any region it needs. The question
was who gets which, and how soon after an ingest they exist. `docs/internals/caches.md` describes the result.

## Who gets which

Weighted rendezvous hashing is the usual answer: no state, and stable under churn. But a tier has few copies for its holders (320 for 600
in tier 3), and at those counts chance swamps the weights. The other option apportions copies by Webster's method, and deals them out fastest
holder first, each to the region with the least speed so far.

600 holders in six groups, speeds log-uniform over a factor of ten, one draw. *Worst load* is a holder's regions per unit of speed, over the
fleet's. *Weakest* is the slowest region's total speed, over the fastest's. Rendezvous was ten lines in a throwaway program.

| regions × copies | worst load: rendezvous | Webster | weakest: rendezvous | Webster |
|---|---|---|---|---|
| 512 × 4 | 6.3 | **1.3** | 0.22 | **0.99** |
| 64 × 10 | 7.9 | **2.1** | 0.56 | **1.00** |
| 8 × 40 | 10.5 | **2.4** | 0.86 | **1.00** |
| 4,096 × 4 | 2.0 | **1.1** | 0.17 | **0.98** |

The headline is the worst 5% of frames, so the tail decides it. Webster's result depends on measured speeds, which drift, so it cannot be
recomputed as a hash can. Instead it starts from what the holders announce and only fills gaps. That makes it stable, and still needs no record.
It takes 9 ms for the largest tier, on a worker thread. The price was that a new holder got no share of existing regions.

So a second step now adds a copy on a holder that has under 70% of its share, and the ordinary rule for surplus then takes one from the busiest. It keeps no state
either. At 70%, speeds that wobble by a quarter move nothing. Moves brought a new hazard: a copy that vanishes under a frame shows in its manifest as a failure, in a
cluster where nothing failed. So a surplus copy is first withdrawn from the gateways, and stays readable for 15 s.

Each timestep and tier is balanced by itself, because a frame uses one timestep. So the slowest holders never get a tier-3 region, which suits
the floor of a frame.

## How soon

From the files' times in one `collaboratory` run (600 holders at 1/12 to 1/120 of a core), in seconds from the first block:

| | tier 3 | tier 2 | tier 1 |
|---|---|---|---|
| timestep 0, while timestep 1 uploads | 52 to 60 | 43 to 58 | 38 to 63 |
| timestep 1 | 82 to 87 | 76 to 86 | 74 to 88 |

All 6,016 copies existed 14 s after the second timestep's first region. But tier 3, which is ordered first, arrived last. I had thought
of it as the cheap tier, since it has the fewest bytes. Its builder needs 512 reads from some 300 holders, and each costs a TLS handshake and a
wait for a holder that is paying off its own CPU debt.

Two changes: a build prefers sources that it has dialled already, and keeps 256 small reads in flight instead of 48. On 75 such holders
and a 512³ volume, the first tier-3 copy then came 3.6 and 4.0 s after the first tier-1 copy, against 5.9 and 7.6 s before (two runs each, on a busy machine).
The time for all tiers hardly moved, as the slowest holders' tier-1 copies set it.

Not built: making each tier from the one below would take 8 reads instead of 512. But tier 3 would then wait for tier 1, which is 64 times the bytes and takes
hours at full size, and only the first tier would be checked against the catalog's fingerprints.
