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
operation escaped that. Now such an array is its values. That gives up some checks: a lost chunk that xarray reads, or an unwritten integer after `astype()`, is saved as it reads.

## A trap

A check that a load is "right, or says something" passes for any load once every load says what it understood. The tests assert values and refusals.
