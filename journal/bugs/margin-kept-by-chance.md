# The partial images' margin was kept by chance

The code's own developers, all models, stated it as a limit. No frame was seen to miss the margin for it.

**How it showed.** A picture that was made to suit the dither was packed 0.84 of a level off, against a share of 0.7. For other pictures the error was nearly normal, with a deviation of at most 0.133.

**Cause.** That code could not be certain. A pixel's error is the sum of 128 rounded frequencies' errors, about 9 half steps at the worst where 0.58 is typical. And steps shrink only with the root of a layer's alpha,
so the worst sum over N faint layers grows with the root of N. A ray can cross hundreds. No length of step is certain for every N, and one for 100 layers would be over 25 times shorter, which is 4 to 5 more bits for each coefficient.

**A first attempt.** A layer's error reaches the pixel times the transmittance T in front of it, and along any ray T·α sums to at most 1. So with at most N layers, each may be off by `0.35·(α + 1/N)` of a level.
A prototype held the old code to that. It drops the dither, gives each patch its own length of step, unpacks the patch again, and shortens the step until every pixel passes.

The figures are sums over the eight views of `partial_images_bench --side 256`, on a busy machine. N = 94 is the most blocks on a ray through 32³.

| allowance | thrifty, `--edge 4 --level 1`, MB | thrifty, `--edge 2`, MB | quick, `--edge 2`, MB | packing, ns a pixel | worst error |
|---|---|---|---|---|---|
| None: the old code | 17.6 | 27.4 | 38.1 | 4 to 6 | 0.60 |
| `0.35·(α + 1/94)` | 22.2 | 37.8 | 50.6 | 12 to 17 | 0.35 |
| The same over 1.5625, as enlarging fewer rays needs | 25.7 | 43.2 | 57.2 | 15 to 17 | 0.23 |
| About `0.7·√(α(2 − α)/N)`, with the true N of 4 or 10 | 16.1 | 30.4 | 41.2 | 11 to 16 | 0.43 |

The last is the cheapest, but a holder does not know N. A frame mixes pieces of several sizes, and finer ones are ordered after the first are packed. An [earlier code](../partial-images.md#a-code-that-checks-its-own-error) took fewer bytes, and six times as long.

**Why it was not used.** The sound rows take 26 to 58% more bytes, and two to five times as long to pack. The scheduler's weights for packing and its first guess of bytes would have to be fitted again, or frames on narrow links would get holes.
That, a new version of the format, and a last resort for a patch that never passes were not finished, and the loss in a frame's quality was not measured.
The tiles also left out bits under a bound of chance, so the whole margin would still not be certain.

**Fix.** Each box takes a share of the margin by its part of the way of some rays, so a holder needs no N. Every packed pixel is checked, and tiles are held to their worst case.
[The error budget](../error-budget.md) has both bounds. The ray caster's own 0.3 still rests partly on measurement.

**Wrong guesses.**

- The table's third row is too generous: enlarging also multiplies the ray caster's 0.3.
- Clear pixels were given a small allowance by their box's share. But any number of boxes can lie beside a ray and in its patch, so they must stay exactly clear.
- Tiles were first given 0.06 of a level, with a stretch's steepest slope and its longest reach taken together. That failed two checks of thrift in `tile_chooser_test.cpp`. They pass with 0.08, and both taken at the same end.

**Cost.** The same benchmark, on a busy machine. The old code's figures for fewer rays are from an earlier run.

| code and options | MB | packing, ns a pixel | worst error |
|---|---|---|---|
| thrifty, `--edge 4 --level 1` | 17.6 → 17.8 | 9 → 17 | 0.58 → 0.45 |
| thrifty, `--edge 2` | 27.4 → 31.7 | 11 → 19 | 0.60 → 0.38 |
| quick, `--edge 2` | 38.1 → 43.1 | 8 → 21 | 0.58 → 0.39 |
| quick, `--edge 1` | 62.2 → 77.6 | 8 → 20 | 0.56 → 0.34 |
| thrifty, `--edge 2 --grid 2` | 9.9 → 15.2 | 9 → 30 | 0.15 |
| quick, the same | 12.9 → 19.3 | 6 → 21 | 0.15 |

In `tiles_bench --side 256 --blocks 40`, a view reads up to 24% more bytes, and mostly about a tenth. No stored byte changes.
The scheduler's weights for packing and its first guess of bytes were raised to match. Its guesses of the share of a brick that is read were left, since that varies far more between volumes.

The main job ran on three seeds, on 32 cores of an AMD EPYC whose host was at times overloaded. No run had holes. Only the last pair can be compared, and narrow links were not measured.

| code | seconds that the cores waited for the host | quality, dB | first picture, ms | refused | late frames |
|---|---|---|---|---|---|
| old → new | 14 → 1,980 | 30.1 → 14.0 | 307 → 647 | 0 → 0.2% | 0 → 1 |
| old → new | 554 → 61 | 14.4 → 38.6 | 587 → 234 | 0 | 0 |
| old → new | 90 → 54 | 39.2 → 39.0 | 242 → 246 | 0 | 0 |

**Tests.** `CodecTest.APictureMadeToSuitTheRoundingKeepsTheShare` was an expected failure. `ClearPixelsStayExactlyClearWhateverTheShare`, `allowance_test.cpp` and `PrecisionRule.KeepsTheBoundIfEveryVoxelIsOffByTheMost` are new.

**A model testing the fix** found no wrong pixel in 1,269 random frames, and an error of at most 0.61, rounding included, through 1,024 faint layers. Holders mostly sent 5 to 40% more bytes at full detail, and once 83% more, for a translucent surface in noise.
On links of 1 Mbit/s, suggested limits grew by 8 to 20%. It noted that the formula in `limits-inl.h` is tested only on sample stacks with equal shares, and the tiles' bound only for upward errors in white.

**Against 0.4.0.** The main job was run in turn with 0.4.0 and a later commit, on 32 cores without AVX-512. `fbe75eb0` has the old code for partial images, and `788e32e1` this one, beside other fixes.

| commit | seed | worst 5%, dB: 0.4.0, then the commit | holders' cores |
|---|---|---|---|
| `fbe75eb0` | 74523 | 32.9, then 38.5 | |
| | 74524 | 39.8, then 40.9 | |
| | 74525 | 41.3, then 42.6 | |
| `788e32e1` | 85641 | 37.2, then 35.8 | 10.6, then 11.0 |
| | 85642 | 40.4, then 38.9 | 9.8, then 10.7 |
| | 85643 | 38.3, then 38.9 | 10.7, then 11.3 |

None of these runs had a hole or a violation. So the fix probably costs 1 to 3 dB, though seeds scatter as much, and `788e32e1` waited longer for its host's processors in each pair. The median run took 5% more processor time than 0.4.0's at `fbe75eb0`, and 6% at `788e32e1`.
