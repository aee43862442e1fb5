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

**Test.** `CodecKnownIssue.APictureMadeToSuitTheDitherKeepsTheShare` is expected to fail.
