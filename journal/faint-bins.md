# Bins and pixels below float32's range

## The problem

An expression's values are rounded to float32 before they are summed. Ahead of a shock, speeds fade through 1e-40 to 0. One shell held only such values, so a profile of order 1 was refused as `out_of_range`.

## Options

| option | result |
|---|---|
| Accept a bin whose error is tiny beside the profile's peak | Not built. The square of a density from 1e-5 to 1e-24 would get zeros in its outer shells, which a logarithmic plot shows. |
| Sum the unrounded doubles | Not built. Every kernel takes floats, and a derived dataset would no longer give its expression's bits. |
| **Repeat the pass, multiplied by a power of two** | It is what the refusal told the user to do. Only calls that were refused pay for a second pass. |

The values and the weights each get their own factor, and their bounds and edges are multiplied too. A picture is mended one part at a time.
Statistics are still refused, because `derive` relies on them to find values that a saved dataset could not hold.

## A wrong guess

I left the largest value a factor of four to eight below float32's top. The seeded test then found `exp(-4x)`, which spans just under 76 decades, and whose tail lost three bits. The factor now goes as high as it can.

Two tests expected the refusal of a picture. One now compares with exact values, and the other uses values that are all too small, which are still refused.

## The second pass is gone

It mended only sums, and only within 76 decades. Extremes, signs and wider spans were still wrong, and a refusal would have stopped every profile of a Gaussian.

| option | result |
|---|---|
| More passes, each magnified further, and a choice for each bin | Not built. Bounds on the same field saturate, and a bin can need one pass for its minimum and another for its sum. |
| **Take faint voxels out of their tile, and add them with an exponent of their own** | One pass, and no rule about when a sum is faint. Bins add them one by one in doubles. A projection keeps a patch for each scale, so no kernel changed. |

The first option above said that every kernel takes floats. That is true, but only the tiles that have faint values need another way. It deleted more lines than it added.
Bounds and edges are still floats, so one below 1e-38 is refused if values lie there too. A derived dataset is still refused if floats cannot hold it.
