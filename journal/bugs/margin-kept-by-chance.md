# The partial images' margin is kept by chance

**Open.** The code's own developers, all models, stated it as a limit. No frame has been seen to miss the margin for it.

**How it shows.** A picture that is made to suit the dither is packed 0.84 of a level off, against a share of 0.7. For other pictures the error is nearly normal, with a deviation of at most 0.133.

**Why this code cannot be certain.** A pixel's error is the sum of 128 rounded frequencies' errors, about 9 half steps at the worst where 0.58 is typical. And steps shrink only with the root of a layer's alpha,
so the worst sum over N faint layers grows with the root of N. A ray can cross hundreds. No length of step is certain for every N, and one for 100 layers would be over 25 times shorter, which is 4 to 5 more bits for each coefficient.

**A bound is possible.** A layer's error reaches the pixel times the transmittance T in front of it, and along any ray T·α sums to at most 1. So with at most N layers, each may be off by `0.35·(α + 1/N)` of a level.
A prototype held today's code to that. It drops the dither, gives each patch its own length of step, unpacks the patch again, and shortens the step until every pixel passes.

The figures are sums over the eight views of `partial_images_bench --side 256`, on a busy machine. N = 94 is the most blocks on a ray through 32³.

| allowance | thrifty, `--edge 4 --level 1`, MB | thrifty, `--edge 2`, MB | quick, `--edge 2`, MB | packing, ns a pixel | worst error |
|---|---|---|---|---|---|
| None: today's code | 17.6 | 27.4 | 38.1 | 4 to 6 | 0.60 |
| `0.35·(α + 1/94)` | 22.2 | 37.8 | 50.6 | 12 to 17 | 0.35 |
| The same over 1.5625, as enlarging fewer rays needs | 25.7 | 43.2 | 57.2 | 15 to 17 | 0.23 |
| About `0.7·√(α(2 − α)/N)`, with the true N of 4 or 10 | 16.1 | 30.4 | 41.2 | 11 to 16 | 0.43 |

The last is the cheapest, but a holder does not know N. A frame mixes pieces of several sizes, and finer ones are ordered after the first are packed. An [earlier code](../partial-images.md#a-code-that-checks-its-own-error) took fewer bytes, and six times as long.

**Why it is not in use.** The sound rows take 26 to 58% more bytes, and two to five times as long to pack. The scheduler's weights for packing and its first guess of bytes would have to be fitted again, or frames on narrow links would get holes.
That, a new version of the format, and a last resort for a patch that never passes were not finished, and the loss in a frame's quality was not measured.
The [tiles](../error-budget.md#the-bits-that-tiles-leave-out) also leave out bits under a bound of chance, so the whole margin would still not be certain.

**A second attempt** was cheaper. It is not in use because time ran out before it had run on a cluster, so its holes, late frames and loss of quality are unknown.

- A holder needs no N. Its box's share `w` is nine tenths its part of the way of some nearby rays through the volume, and one tenth `1/N` for the most blocks on any ray. All holders measure the same rays, so a pixel's shares sum to at most 1.
- With `V(r) = √(0.25 + 0.75 r)`, a layer may be off by the least of `V(r + w) − (1 − α) V(r)` over all `r ≥ 0`, in margins. By induction any stack is then off by at most `V(1) = 1`.
- That margin is 0.61 of a level, and 0.25 with fewer rays. The table's third row is too generous: enlarging also multiplies the ray caster's 0.3.
- Coefficients of over 15 bits are sent in two parts, and a patch that never passes is sent as floats.

The same benchmark, with N = 94. A quarter of each share was even, and `V(0)` was 0.4. A tenth saves another 1 to 3%.

| code and options | today, MB | certain, MB | packing, ns a pixel | worst error |
|---|---|---|---|---|
| thrifty, `--edge 4 --level 1` | 17.6 | 17.9 | 8.0 → 17 | 0.44 |
| thrifty, `--edge 2` | 27.4 | 31.9 | 7.9 → 16 | 0.36 |
| quick, `--edge 2` | 38.1 | 43.3 | 5.1 → 13 | 0.35 |
| quick, `--edge 1` | 62.2 | 78.3 | 4.7 → 13 | 0.29 |
| thrifty, `--edge 2`, a quarter of the rays | 9.9 | 15.1 | 9.0 → 20 | 0.14 |
| quick, the same | 12.9 | 19.1 | 5.8 → 15 | 0.14 |

Tiles were made certain by holding `δ K W` to 0.06 of a level, which changes no stored byte. That failed two checks of thrift in `tile_chooser_test.cpp`. One case read 99.7% of its bytes, where under 95% is asked, and passes with 0.08.
And the worst error on a corner was under a tenth of the bound. The unit tests of the codec, the ray caster, the scheduler and the simulator passed, though the simulator still modelled the old bytes.

**Test.** `CodecKnownIssue.APictureMadeToSuitTheDitherKeepsTheShare` is expected to fail.

In the second attempt, one new test of the codec failed on too tight a lower bound. It was corrected, but not run again.
