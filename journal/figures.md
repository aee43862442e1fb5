# Cuts, surfaces, a second field and alpha

The field's stock figure could not be drawn. Each part of it had to pass through the kernel, the tiles, the score, the compositor and the reference,
without slowing a plain frame. `docs/figures.md` has the definitions. Times are of one core, for 1024² frames of the 512³ supernova
(`kernel_bench --side 512 --every 3 --runs 2 --transfers layers`), on a busy Zen 5. Options without numbers were reasoned about, not built.

## One kind of picture

All four end in the same premultiplied stripes, so packing, blending, the order rule and fewer rays did not change. A view of surfaces gets a transfer function that is clear
wherever nothing can show (`Surfaces::support`), so culling, skipping and the choice of tiles work as they did. What that cannot say is in `PictureKind`:
that a part is cut away, or lies deep in a solid, and that tiles must be exact.

## Cuts

| option | outcome |
|---|---|
| Split what a box leaves into six convex boxes | It cuts steps at faces that nobody asked for, so the definition would have to name them. |
| Narrow each ray, and draw a stripe again if any ray has a second part | Kept. Planes and boxes are one mechanism, and the kernel's passes are untouched. |

Rays are cut one by one in doubles, which was guessed to be slight. It made an octant cost 204 and 393 ms (overview and zoom) against a plain 167 and 305.
Leaving alone the scenes that the cut only borders on, and dropping `std::hypot`, gave 168 and 305. Level 3 has one scene, and still takes 55 and 131 against 36 and 60.
Cutting in vectors would mend that, at the price of a second copy of the logic.

## Surfaces

- **Smooth normals were thought to need a border of two voxels**, and so a new upload margin. Differences over half a voxel either way need just the one that bricks have, and are continuous.
  A shock that is one voxel thick still shows terraces.
- **Hits are found by the volume's own steps**, not as roots of each cell's cubic. Roots would miss no sliver, but integer data touches a surface's value over whole faces of cells,
  where rounding would decide. Halving the step also keeps a normal's voxels within the two that a tile's range covers.
- **Faces were first lit as surfaces are.** One of an octant's three was then near black, and could not be read against the colour bar.
- **The marcher is scalar.** At `-O2` it took 1,031 and 4,037 ms. Unrolled and flattened, with one division less for each step, it takes 762 and 2,665. Packets of rays were not tried, and are the way on.

### Their score

A block's hits come from its share of straddling cells, and the surface's shift from its probes. Each cell has the mean miss and the mean shortfall in dB, as `journal/figures-of-the-parts.md` defines them
(`score_bench --block 32 --image 256 --views 16 --psnr 27 --figure …`).

| depth of a hit, telling shift, greatest error | nova 512, surface | web 256, surface | jet 256, solid | jet 256, glass |
|---|---|---|---|---|
| 2, 0.5, 1 | −0.7, 9.8 | 2.3, 5.9 | −4.7, 5.3 | −9.6, 4.1 |
| 5, 0.5, 1 | 5.5, 3.6 | 9.4, 3.2 | −3.5, 4.8 | −1.4, 2.9 |
| 10, 0.5, 1 | 7.7, 1.0 | 14.3, 3.3 | −2.1, 4.9 | 0.9, 0.4 |
| 5, 2, 5, with a depth that saturates | −0.3, 10.6 | 5.2, 5.1 | −5.4, 5.2 | −7.4, 4.8 |
| 5, 2, 8: kept | 3.6, 4.8 | 7.4, 4.0 | −5.0, 5.8 | −4.0, 3.8 |
| the same with `--seed 7`, which was not fitted to | 1.3, 3.1 | 8.3, 7.5 | −5.5, 3.6 | −3.6, 4.5 |

The first guess at the greatest error, 0.06, was about 9 dB too hopeful. More hiding gives a better order and a more hopeful sum. No one set of constants suits all three volumes.

## A second field

The vector kernel samples it only in tinted steps, lane by lane, so its brick may be cropped otherwise than the first. Colours are summed over the few ramps that a packet reaches, with no table.
That takes 432 and 929 ms. Drawing it all in doubles would have cost what doubles do, 20 to 80 times a plain frame.

The first version shaded every step by its share of each piece. But a step that one logarithmic piece *covers* may run past that piece's ends, and lost opacity.
The tests' own seed passed, and 8 of 14,400 random frames of other seeds did not.

## Alpha

Dividing by alpha magnifies errors in faint pixels, so no margin can hold for straight colours. The frame over black and its alpha are each rounded first, and then divided.
Multiplying again then gives back that frame exactly. A test found that Catmull-Rom can overshoot to more light than alpha, so the definition limits it.

## Plain frames

The 64 cases of `kernel_bench --side 256 --image 512 --runs 4`, summed, took 969, 929, 957, 934 and 995 ms before, and in turn with those 956, 954, 939, 959 and 1,143 ms after.
With `--runs 2` the medians were 1,023 and 1,031, and each side had one run near 1,300.
