# Expressions that agree with NumPy

## Logarithms and powers

Three holders derive each block by themselves, and must find the same bits. Users compare with round numbers, so `log10(1e4)` must be 4.

| option | verdict |
|---|---|
| The C library | It chooses its code by the processor, so holders could disagree. Not built. |
| Snap results that are near a whole number | It cures `log10`, but not `10**-3` or `9**0.5`. Not built. |
| Two doubles, rounded once (chosen) | Within 0.56 of the last place on 100,000 seeded pairs, and the same on every target. |

A fused multiply and add is used only where its result is exact, and so equals that of Dekker's product. Whole powers up to 64 are still taken by squaring.

| ms of the holders' CPU for 256³, one run each on a crowded machine | 0.4.0 | now |
|---|---|---|
| `a`, whose code has hardly changed, so this is the noise | 55 | 83 |
| `a * b**2 / 2` | 86 | 89 |
| `log10(a)` | 66 | 95 |
| `log10(a / b**(5/3))` | 139 | 231 |
| a weighted profile, with compensated sums | 149 | 184 |

## Values below float32's range

Squares of densities in cgs units are about 1e-48, and each voxel's result is rounded to a float.

| option | verdict |
|---|---|
| Keep doubles | Every kernel and packed total would need a second form, and a derived dataset would no longer equal its expression. Not built. |
| Refuse if the largest value that counts is too small | One clump still hides that a profile's outer bins are 0. |
| Refuse if any is too small | It refuses a Gaussian weight, whose tail is harmless. |
| Refuse if a result could feel it (chosen) | Sums, bins and pixels are judged by their totals. A weighted picture is refused if any of its values or weights is too small. |

The first version judged weights by their own sum. The seeded test found an integral that was off by 3e-5, since its smallest weights had the largest values.

Where the values span over 76 decades, no constant would help, so bins and pixels keep the rounding. A single sum is still refused.
