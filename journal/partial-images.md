# Packing partial images

The first four sections are about version 3. [Version 4](#version-4-fewer-bytes-for-narrow-links) replaced its predictor and its
entropy code. [Version 5](bugs/margin-kept-by-chance.md) replaced the dither by a check of every pixel.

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
  2 in 10 million. The bound has been stated as one of chance since.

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

## Version 4: fewer bytes for narrow links

A gateway on 100 Mbit/s could not carry its floors. The aims were half the bytes, and less time. **Both are missed:** floors take a
quarter fewer bytes for more time, or a few more bytes for a little less time.

### What is there to be had

Modelled in C++ on every 16th stripe of real partial images, with ideal entropy codes and version 3's steps. MB, summed over the
benchmark's eight views at level 3:

| | MB | |
|---|---|---|
| version 3, as built | 24.1 | |
| its predictor with an ideal code | 22.3 | |
| the same, channels turned to each patch's axes | 19.2 | |
| 8×8 DCT, dithered | 19.4 | |
| **the same, tints turned** | 16.8 | |
| the same without dither | 15.7 | Identical layers would add up their errors. |
| dithered and turned, steps twice as long | 13.5 | Outside the margin. |
| dithered and turned, with the true transmittance in front of each patch | 13.7 | No holder knows it. |
| version 3, with the whole volume as one partial image | 8.1 | Measured. Too few holders could carry such a region. |

I expected level 3 to be very smooth, since a voxel is 8 pixels wide. Only fog is. Every voxel face, step boundary and corner of the
transfer function leaves a kink, and a layer is held to about 1 part in 700, so shells cost 10 bits a pixel whatever the basis. For the
same reason a coarse grid with residuals was not built. I also expected hidden layers to be the great waste, and perfect knowledge of
them is worth 18%. Bytes follow the number of layers.

Smaller choices, all modelled:

| option | bytes | kept |
|---|---|---|
| A basis nearer to polynomials than the DCT is | −3% | yes |
| Patches 16 wide | −3% (fog −15%, shells +2%) | yes |
| One reflection in place of three turns | +4% | no |
| Keep the last patch's axes while they fit (built) | −0.6% | no, it costs time |
| Plain alpha, with a step for each patch | −4% | no: the clear pixels beside an opaque one would pile up errors in depth |
| The root of alpha plus a constant | 0 to +2% | no |
| The lowest frequencies coded one by one | −1.6% | no |

### The error

Version 3's error was uniform, so one or two layers could never pass the margin. After a transform it is nearly normal, and the bound is
one of chance at every depth. So the worst standard deviation went down from 0.16 to 0.13, which costs an estimated 4% of the bytes. The shape of
the steps came from a search with a recursion over all stacks of layers. Over 3·10⁹ channels of opaque white, the deviation was 0.121,
15 passed 0.7, and the worst was 0.78. A bound that is certain would need steps shorter by about the root of the number of layers.

In return nothing depends on the number of layers any more, so tasks do not state it.

### Two codes

Every 16th stripe of twelve views, best of 12 runs, on a busy machine. Times are ns a tinted pixel, with AVX2 alone in brackets.

| | level 3, MB | level 0, MB | pack | unpack |
|---|---|---|---|---|
| version 3 (`7900bbe`) | 36.7 | 150 | 2.4 (3.1) | 1.8 (2.4) |
| Huffman, group by group in scalar code (not committed) | 26.9 | 130 | about twice version 3's | 2.5 times |
| **thrifty: a vector's lanes are groups** | 26.0 | 127 | 3.6 (4.8) | 5.1 (5.5) |
| **quick: the same front half, and fixed widths** | 38.4 | 173 | 2.0 (3.0) | 2.1 (3.0) |

The thrifty code alone would have cost holders an estimated 4% of their time where links have room. Keeping version 3 beside it would have meant two
whole codecs. The quick code shares all but 100 lines.

Wrong guesses:

- By a count of instructions the thrifty code would be no slower than version 3, and the quick one would take 1.5 ns.
- Unpacking the thrifty code is one chain of table look-ups. Giving the tops their own stream took it from about 7 ns to 5.
- g++ 12 spilled a 16-bit AVX-512 mask and read it back as 64 bits, which gave wrong signs. They are now gathered by arithmetic.

### The PNG again

On eight 1024² frames, choosing each band's filter saved 0 to 4%, and libdeflate's slowest level between −3 and 9%. Neither is worth its time
on the path of a first picture. The dither's noise makes the PNG of a faint overview of fog 18% larger, and others no larger.

## A code that checks its own error

This one lost, and was never committed. Dither costs bits, and a bound of chance must keep 5.4 deviations spare. So it rounded
without dither, unpacked each patch again, searched for the longest step that passed, and sent corrections for up to eight pixels.
A layer could be off by 0.5 of a level times its alpha, plus its box's share of another 0.14, which adds up to a certain
bound. Coefficients went through rANS, with their neighbours' sizes as the context. A patch with nothing behind it was put over the
background first, and had no alpha.

Every 8th stripe of the benchmark's eight views, summed. The cosmic web was not used for tuning. Each cell gives the thrifty code, and then this one.

| | MB, supernova | MB, cosmic web | packing, ns a tinted pixel | blending and PNG, ms |
|---|---|---|---|---|
| 16³ blocks, level 3 | 2.23 → 1.59 | 2.52 → 1.66 | 3.2 → 19 | 7.2 → 9.4 |
| 8³ blocks, level 2 | 3.34 → 3.02 | 4.62 → 3.81 | 3.2 → 21 | 8.2 → 12.8 |
| 4³ blocks, level 1 | 6.05 → 6.51 | 8.13 → 8.16 | 3.2 → 22 | 10.3 → 21.2 |

A certain bound makes a faint layer's steps shrink with its alpha, and a bound of chance only with the root of it. So it wins
with few layers and loses with many, and a narrow link's worst frames need levels 1 and 2. The two bounds also each spend the whole
margin, so floors could not have one code and refinement the other: their pieces meet in one picture.

The table flatters it. Without the background, the supernova's 1.59 is 1.74, and real pieces are cropped to their visible blocks, so they
often do not know that nothing lies behind them.
