# `from_yt` takes the mesh's own cells

`from_yt` of 0.3.0 asked yt for a covering grid of each piece. Two inputs showed that to be wrong in silence:

- Athena++ stores only its finest blocks, and a coarser covering grid leaves zeros there. A refined core became a hole.
- yt refuses a covering grid that passes an open face by a rounding error, so periodicity was forced. That wraps the offsets from the
  centre, and an outflow became an infall.

## Options

| option | result |
|---|---|
| Keep covering grids, and refuse unfilled ones | Not built. Athena++ would load only at its finest level, and a derived field would still come from resampled inputs. |
| A level's stored cells where it has them, else means of finer ones | Not built. It reads less, but trusts covered cells, which yt's own slices never show. |
| **Means by volume of the cells of `all_data()`** | One rule for patches and octrees, which also counts how much of each voxel was filled. |

Of the 120 fields of a three-level test mesh with random coarse cells, 73 differed at level 0 from the means of yt's own cells, or failed. None does now.
The price is speed: on one core, reading 256³ cells took 5.4 s against 3.4 s as one grid, and 4.6 s against 2.4 s as 64 (one run each, on a busy machine).
A coarse level of a deep mesh now reads all of it.

Gradients at open faces still need ghost zones, which yt makes only in a periodic dataset. Now just the region that gathers them sees one, and fields see the user's.

## Wrong guesses

- I expected an even slope to have one gradient on any mesh. Where a level refines by 4, yt 4.1.4's own root-cell means are 1.96 to 2.91
  for a true 2.24. In a domain of ±1.543e21 with two root grids, it rounds a grid's corner into the wrong cell. Where yt has an answer,
  `from_yt` gives it, so that a picture agrees with yt's slices. With open faces yt has none, so there the corner is exact.
- Leaving out the outermost cells is not enough at an open face. A fine grid's ghost zones are interpolated from coarse cells, which
  reach further, so coarse cells beyond the face are set to NaN first.
