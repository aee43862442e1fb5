# Loaders refuse what is ambiguous

Each wrong file of 0.2.0 had been given a rule of its own, and new files were still loaded wrongly: axes took the roles that were left over, and
whatever was not recognised beside an array was ignored. So the default has changed sides. What was not understood is now a reason to ask.

## Axes and places

| choice | alternative, and why not |
|---|---|
| All three axes are identified, or none is named. | Giving the last axis the last role is right for (plev, lat, lon), and wrong for (time, lat, lon) and (member, lat, lon). CF's units identify the first anyway. |
| `surroundings.py` lists what might place an array, and interprets none of it. | Reading Cholla's `dx` would mend one code. A wrong entry in this list costs two options, where a wrong convention costs a wrong picture. |
| A cube beside equal `x`, `y` and `z` loads as (z, y, x). | They say no more of the order than a bare cube does, and that loads. If they differ, it needs `--axes`. |
| A flip for pressure or depth is recorded as the user's flips are. | 0.3.0 did not flip those, so an append would have mixed both directions in one dataset. |
| A calendar is part of the time's units. | A check within one command would miss appends. |

## What was never written

A half-written array and one with an empty background can be the same bytes, so some refusals must be needless.

- A contiguous array is refused if a field that varies, and has no background, gives way to planes of zeros up to its end. A ball or a mask in zeros loads.
- Refusing every absent chunk of Zarr would refuse most fields with a background, since zarr 3 leaves those out. Instead the field must thin out towards an absent chunk.
  Of 200 balls of radius 5 to 28 in chunks of 8 to 32, two were refused needlessly. All 197 that were cut at the face nearest to their centre were refused. A box that ends exactly at a chunk's face needs `--sparse`.
- I meant to judge virtual arrays by their values too. The union of their selections is exact and as short, and lets a background load.

## Arrays of xarray and Dask

0.3.0 went through Dask's graphs and xarray's private layers, and opened files again, to learn what a computed array once was. Each new
operation escaped that. Now such an array is its values. That gives up a check: a lost chunk that xarray reads is saved as it reads.
So was an unwritten integer after `astype()`, which is [now refused](upgrading-to-0.4.0.md#programs-of-030).

## A trap

A check that a load is "right, or says something" passes for any load once every load says what it understood. The tests assert values and refusals.

## Where the line was drawn

The manual gives only the principle, since each refusal names its cure. These are the cases as they were decided.

### Axes

`--axes` lists x, y and z in the order of the array's shape, and overrides the file. Without it:

| if the file | its axes are |
|---|---|
| says nothing of them | `(nz, ny, nx)` |
| identifies all three, and all its signs agree | put in order |
| has a name that is not known, signs that disagree, time as one of three axes, or sides or an order in other attributes | refused |

An axis is identified by a name such as `x`, `nx`, `x_c`, `lon`, `easting`, `depth` or `level`, or by CF's `axis`, `standard_name`, `positive`, or
units of longitude, latitude or pressure. `x1`, `x2` and `x3` count if all three are there, as do any that differ only in x, y and z.

Further axes of length 1 are dropped. A fourth is refused, unless `--first-axis-is-time` makes it the timesteps. An axis that is named as time may be in any place.

### Origin and spacing

These place an array: coordinate variables, dimension scales and CF's `coordinates`; arrays `x`, `y` and `z` of centres or edges beside it;
PLUTO's, openPMD's, Carpet's and OME-Zarr's conventions; linear FITS axes; and the geometry of BOV, VTK and NRRD.
`--origin` and `--spacing` override them. The origin is always the low corner.

| a file that has | needs |
|---|---|
| anything else that may place the array: a one-dimensional array as long as a side, the coordinates of a staggered grid, three positive floats, or a number such as `dx` | `--spacing`, and `--axes` if its axes have no names |
| `x`, `y` and `z` that differ, and fit the axes in several orders | `--axes` |
| a grid that is stretched by over 1% of a step, curved or turned | resampling, as of a spherical one, or `--spacing` to draw its cells as equal boxes |

- An axis is flipped if its coordinates descend, or count downwards: `positive: down`, a pressure or a depth. A negative spacing, as in
  `--spacing 1,1,-2`, says the same of a file that does not. A FITS cube's spectral axis is made to rise.
- Arrays `x`, `y` and `z` are no coordinates if the field is one of them, or if they fill no volume, as mass fractions do. Other uneven ones with three
  axes could be fields too. If one descends, make `--spacing` negative there, or upload the bare array from Python.
- nm, um, mm, cm, m, km, pc, kpc and Mpc are brought to the unit of x. Axes with no common measure, such as degrees and
  pressure, or metres and numbered levels, get cubic voxels and a warning.

### Times

A timestep's time comes from its axis of time, from a rising array named `time` that is as long as the first of four axes, or from a number named
`time`, `t`, `sim_time` or the like, beside it or in a `Header` group. VTK's `TimeValue` or `time=` in its title, and `TIME` in BOV and FITS, count too.
A dataset has a time for every timestep or for none. `--time-units` and `--length-units` name the units that figures show, in place of the file's.

| files that | are |
|---|---|
| all state their times | loaded in that order |
| state the same time, or have none and are named like `cpu0` and `cpu1` | refused as parts of one moment, unless `--times` is given |
| count time in other units or calendars | refused, unless `--times` is given. A date in UTC may be spelled otherwise. |
| have no times, or are given `--times` | loaded as listed |

`s10` just before `s2` is refused, since that is how a shell sorts: use `$(ls -v s*.npy)`.
That command misorders fractions, so `t0.5` before `t0.25` is refused too. A list that counts down as no sorting does, such as `z10 z6 z3`, is loaded.

### Unfinished files

A file that is cut short, or fails its own checksum, is refused. One that changes during its load stops the load, and the timestep is not ready.

What a writer never reached reads as the array's fill value. Unless that means no data, these need `--sparse`, which says that it is a true background:

- HDF5 that lacks a chunk, has a hole in its file, or is virtual and has a part with no source.
- HDF5 that was allocated early, as parallel writers do, or has a fill value other than 0, and has a whole chunk, plane or tile of that value. The same goes for a chunk in Zarr's nested or transposed shards.
- Zarr that lacks a chunk, unless the fill value shows as a background, the field thins out before that chunk, and no stored chunk is empty. With no fill value, zarr 2 needs every chunk.
- A field with no background, in HDF5, NetCDF or Zarr, whose last planes are all the fill value.

Other gaps bear no mark, such as one in the middle of a copied HDF5 file, or in a field that has a background. Write such files with the fill value NaN.

### One dataset, one quantity

A dataset records how its first files were read, and holds all others to that, in one command or in many.

| a file that has | is |
|---|---|
| an array of another name, or on an append one in a group whose letters differ | refused, unless `--field` says that they are one field |
| a name that differs in a number that counts timesteps: `rho_0001`, `rho_10`, `step1` | loaded, unless both state the same time. A later command needs `--append` or `--field`. |
| a name such as `rho_1` beside `rho_2` | the same, but only with times, on an append, or in a series that counts past 9 |
| a name such as `B1` beside `B2`, or `Ni56` beside `Ni58` | of another field |
| other units | refused, unless `--scale` converts them and `--units` names the dataset's |
| another `--scale`, `--offset`, `--axes`, or sign of `--spacing` | refused |
| no `--fill` for a value that an earlier load gave | refused, unless `--fill nan` says that this is meant |

Of `--axes`, a dataset records only whether they differed from the file's order, so it cannot tell two such orders of a cube apart.

A dataset that 0.2.0 or a plain `PUT` made has no record, so repeat its first options. An append must state its `--fill`, or `--fill nan`
for none, as your word that you have. It refuses another field, a `--scale` without its `--units`, and a
file whose axis names or coordinates turn its array, or whose `unitSI` scales it. Upload the bare array, or load all timesteps under a
new name. For axis names, `--axes` is enough.

### Values

Floats and integers of either byte order are rounded to float32. `scale_factor`, `add_offset`, `_Unsigned` and openPMD's `unitSI` are applied,
then `--scale` and `--offset`. These become "no data":

- NaN, ±Inf, `--fill` values, `_FillValue`, `missing_value`, and NetCDF's default fill (except in bytes and `_Unsigned`).
- What lies outside `valid_range`, `valid_min` or `valid_max`. They count in stored units, except that floating-point limits
  on packed integers count in unpacked ones.
- The fill value of Zarr v2 with xarray's named dimensions. If that is 0, an array with zeros needs `--fill 0`, or `--fill nan` to keep them.
- VTK's hidden points and cells, and what `vtkValidPointMask` marks.

A saved block never changes, so an array that float32 might not hold exactly is read through once before anything is sent.

| a timestep in which | is | cure |
|---|---|---|
| a value would become infinite, or values would vanish while the largest is below 1e-26 | refused | the `--scale` in the message |
| the values differ by less than 5e-7 of their size, and by more than 1e-13 | refused | the `--offset` in the message; `--offset 0` accepts the loss |
| the valid range leaves no value | refused | correct the attribute |
| there is no data for another reason | saved, with a warning | |
