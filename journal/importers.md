# Using what a file says

0.2.0 read a file's values well and ignored most of the rest. Files written by each format's own library showed it: axes
named (x, y, z) were transposed by three routes of five, descending coordinates came out mirrored, a cubic box of 8×10×12
cells was no cube, and a `valid_range` held against the wrong units blanked every voxel. All exited with 0.

The cause was one thing. Each route had its own idea of a file: `.nc` went through netCDF4's masking, the same file with no
suffix through h5py, xarray's array through a third path, and C++ through a fourth.

## One description, whoever opened the file

Each library now has a thin adapter (`python/dlvr/metadata`) that gives the stored numbers, the attributes, the dimensions'
names and a way to find the arrays around it. One module applies the conventions, and one decodes. netCDF4's own masking is
switched off. xarray's cannot be, so its adapter carries the limits that xarray leaves behind into unpacked units.

I considered packing xarray's values again, which would give the other routes' bits exactly. It would also round, in silence,
values that a user had changed while the `encoding` stayed. So that route may differ in float32's last bit.

## How much the C++ loader knows

| option | cost |
|---|---|
| Refuse every HDF5 file that has coordinates | Nearly all NetCDF-4 and PLUTO files lose the route that goes straight to the holders. |
| Everything that Python knows | Two vocabularies of names, units and conventions, which would drift. |
| The plain case, and refuse the rest (chosen) | One file, `hdf5_grid.cpp`. |

The plain case is axes named exactly x, y and z, or not at all, with even coordinates in one unit. C++ needs no list of other
names, as it refuses any that it does not know. `tests/cluster/test_importers.py` sends each file by up to eleven routes, and
holds the two commands to the same bits, so that either can resume the other's upload.

## Choices

- **Stretched grids are refused, not resampled.** Resampling must pick a resolution. For 16 cells growing geometrically from
  1 to 100, keeping the smallest takes about 300, and keeping 16 merges the first seven. That is the user's choice.
- **No common unit gives cubic voxels, with a warning.** Degrees against hPa, or the sky against velocity, have no true shape.
  Taking the numbers as they are gave the sample spectral cube steps of 3e-5 and 104, and rays march by the smallest.
- **Own times sort; names only refuse.** A file's time is a statement, and a number in its name is a hint. Only the pattern
  of a sort as text (10 just before 2 or 1) is refused, so a list that is deliberately out of order still loads.
- **Lost variation** is a range under 4 float32 epsilons of the field's size. 1 + 1e-6 sin x keeps 19 of its 25 values and
  draws well. Under 1e-13 it is a constant with rounding errors, as uniform initial conditions are, and must load.
- **A floating-point `valid_range` on packed integers is in unpacked units.** CF says that the range has the packed type, so
  a file with another type has broken that rule, and the archives that do so mean physical units.
- **Classic NetCDF's header is parsed here**, in 40 lines. The library reads zeros past the end and does not give offsets. The
  old check summed the arrays' sizes, and so missed any cut shorter than the header.

## Wrong guesses

- I masked NetCDF's default fill under `_Unsigned` too, as 0.2.0 did. The test of routes disagreed, and showed that -32767 is
  then 32769, in the middle of the range. No route masks it now.
- I expected yt's SPH grid to be the same in pieces as whole. With 300 particles in a periodic box, 32% of voxels differed, by
  up to 56%: a piece's selection misses particles that reach it across a face. Giving each piece all particles makes it exact,
  at one pass over them for each piece. Building the whole grid once would be faster, but needs 16 GB at 1024³.
- For gradients I first thought of a covering grid with ghost zones. Where the mesh is coarser than the grid, that differentiates
  a staircase. Taking each mesh cell's own value does not.

## Known gaps

What is absent from [Zarr](bugs/zarr-absent-chunk.md) or [HDF5](bugs/hdf5-never-written.md) cannot always be told from the fill value. Curvature is looked
for along three lines of each coordinate array, not everywhere. A spherical grid whose file lists only unnamed, even
coordinates, as Athena++'s VTK does, looks like a box.
