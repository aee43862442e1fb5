# Repair can cost frames 10 dB

**Found by** a developer, a model, [measuring the repair of a site](../copying.md#the-cost-is-no-noise). **Open.**

**Suspect.** A holder decodes and hashes a whole batch of copies before it gives way to frames.

**Tried.** `Copier::take_wanted` gave way before each block. `bench/placement/copying.py site` ran once with each build, side by side on eight cores.

| build | mean without repair, dB | beside it | the worst beside it | share of the links |
|---|---|---|---|---|
| as it is | 47.7 | 46.4 | 41.2 | 35% |
| giving way | 47.8 | 47.2 | 43.3 | 31% |

That is within the noise of about 2 dB, and this volume is too small to show the bug. Runs with `--shape 1024` were stopped after 400 s, with no result. So the change was left out, neither proved nor refuted.

**Test.** None but that benchmark.
