# Packing partial images

## The problem

A 1024² frame has 1 to 34 million tinted partial pixels. A gateway's link carries 75 MB a frame at 1 Gbit/s and 7.5 MB at
100 Mbit/s. Holders are short of CPU, and all layers' rounding together has 0.65 of a level. The aim was 1 ns a pixel.

Designs were first costed in NumPy on real partial images (every 16th stripe of 1024³ supernova frames, drawn by the
reference renderer), and the best was built. Figures marked *modelled* count bits and were never timed; their steps
were a tenth longer than the built ones.

## What to quantise

With even steps, N layers need steps that shrink as 1/√N: 1/10,500 for 46 layers in the first codec. But a layer's error
reaches the pixel times the transmittance T in front of it, and along any ray the sum of T²·alpha is at most 1. So steps
that grow as √alpha keep the total variance bounded for any N, and opaque pixels get steps 14 to 18 times longer. I had
expected the layer count to be the main knob. It now matters only for one layer and for more than 200.

Colour is sent as its difference from the patch's mean colour, times √alpha. In a patch of one shell that is zero.

Modelled MB a frame, with 2³ blocks at level 0 and one bit width for each 4×4 tile:

| | overview fog | zoom fog | zoom layers | zoom opaque | overview shells | zoom shells |
|---|---|---|---|---|---|---|
| even steps, 2-D differences | 30.7 | 39.0 | 35.0 | 18.0 | 15.6 | 44.7 |
| root steps | 27.8 | 31.0 | 23.9 | 11.2 | 12.3 | 33.0 |
| root steps, colour predicted from the left pixel's | 27.0 | 30.0 | 21.7 | 10.2 | 9.8 | 26.7 |
| root steps, 8×8 DCT | 21.0 | 24.1 | 20.7 | 11.2 | 8.4 | 23.0 |
| the same, dithered | 23.5 | 27.4 | 22.8 | 11.7 | 8.8 | 24.0 |
| **root steps, less the patch's colour before rounding** | 20.0 | 27.0 | 21.7 | 10.6 | 7.5 | 21.2 |

Predicting colour from rounded numbers leaves their rounding noise in the residual, about 2 bits a channel. Taking the
patch's colour off first avoids that. The DCT looked best until it had to be right: data that does not change along the
view puts the same small coefficients in every layer, and dropping them 46 times breaks the margin. Dither cures that, and
takes the gain with it.

## The entropy code

| | overview fog | zoom fog | zoom layers | zoom opaque | overview shells | zoom shells | pack ns | blend ns |
|---|---|---|---|---|---|---|---|---|
| modelled: one width for 16 | 20.0 | 27.0 | 21.7 | 10.6 | 7.5 | 21.2 | | |
| modelled: one width for 8 | 20.0 | 26.5 | 20.4 | 9.8 | 7.1 | 20.5 | | |
| modelled: subexponential, by bit planes | 15.7 | 20.6 | 18.4 | 9.5 | 6.9 | 19.2 | | |
| modelled: ideal code, adapting at each pixel | 13.6 | 17.9 | 16.2 | 8.1 | 6.1 | 18.0 | | |
| built: even steps and zstd level 1, not vectorised (`30abc92`) | 32.6 | 39.7 | 40.5 | 21.2 | 17.0 | 50.0 | 42–79 | 29–44 |
| built: bit planes in one stream (`b47dbba`) | 15.6 | 20.6 | 19.1 | 9.9 | 6.9 | 19.4 | 3.6 | 2.5 |
| **built: plain planes as whole words** (`f4f74e2`) | 16.1 | 20.9 | 19.2 | 10.1 | 7.1 | 19.7 | 2.7 | 2.0 |

Times are for a tinted pixel. The last two are means over 18 frames, each the best of 30 runs, timed side by side on a busy
machine. The first codec's times say little about zstd, since its loops were plain.

The 1 ns aim is missed, knowingly. Fixed widths would take perhaps half the time, by a count of instructions, for 3 to 29%
more bytes. At the 4 ns that the benchmark shows on a busy machine, packing 15 million pixels is 4% of the 1.5 core-seconds that a frame has at the target load, while on a
100 Mbit/s gateway bytes decide the level.

Wrong guesses:

- I estimated 1.3 ns for the bit planes, and the first build took 4 to 6. By my count a patch takes about 1,500 instructions, and two
  mispredicted branches a channel. Running each stage over eight patches did less than I hoped.
- `std::ranges::copy` from a `string_view` copied byte by byte, and took a sixth of the decoder's time.
- I wrote that four layers could never reach 0.65. A search over alphas and colours gave 0.74, though with a chance of
  2 in 10 million. [The page](../docs/partial-images.md#precision) now states the bound as one of chance.

## The PNG

Bands of 32 rows are deflated apart, so that threads can share a frame. On one filtered 1024² frame:

| | ms | bytes |
|---|---|---|
| zlib, `Z_RLE` (`30abc92`) | 13.4 | 219,827 |
| libdeflate, level 1 (its pieces cannot be joined) | 12.9 | 245,034 |
| **Huffman codes and runs of zeros, our own** | 2.0 | 233,579 |

On busier frames, of 0.5 to 2 MB, the first and last were within 7% of each other in size, either way. I first blamed zlib
for the whole 25 ms that a PNG took. Much of it was the Paeth filter, which the compiler had not vectorised; written on
vectors of bytes it takes under 1 ms.

## Left on the table

All modelled, with 4³ blocks at level 1:

| idea | fewer bytes | why not |
|---|---|---|
| Rotate each patch's colours to their principal axes | 3–8% in fog and layers, 14–17% in opaque views and shells | More time, and a channel's error is no longer bounded by half a step. |
| Predict two colours from the strongest | 0–9% | More time. |
| Second differences along a patch's top and left edges | 0–5% | Small. |

Layers that are nearly hidden could have far longer steps. But a holder does not know what lies in front of it, and a
wrong guess would break the picture's promise.
