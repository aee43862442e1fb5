# The zeros of several absent ranks loaded as values

**Found by** a model testing the fixes of loading. A model that tried files preallocated by xarray found the case of NetCDF-4.

**How it showed.** One rank's box of zeros was refused, but those of two neighbours were saved. So was any share in a chunked array, in an array of xarray, or of over 16 ranks a side. NetCDF-4 that had been preallocated with zeros was saved when half written.

**Cause.** Each run of zeros had to be exactly one share. And HDF5 was searched only for its declared fill value, though a writer may fill it with zeros itself.

**Fix.** All faces of the zeros must lie on one even division of each axis, however many shares are between them. Every reader of a format that can be sized first asks that.

**What has no fix.** A sound field can have the same bytes. Zeros at both ends of a whole axis are taken for padding, and one centred box that is several shares wide on two axes for an obstacle. A timestep of nothing but zeros may be a fluid at rest. Other zeros that fit no division, but for thin walls, can hide the gap, and a field that is constant in places shows nothing.

**What failed.** Clearing a box if the field fades at any of its faces. A model testing that had a velocity change its sign at one. Now most must fade.

**What was rejected.** Any division at all: among the uneven ones, some fits almost any face, so every flat floor would be refused. Runs of several shares count only if a share has eight cells, and uneven ones only with three faces.

**Cost.** Up to 4,096 rows of an array are read once more, and a chunked timestep of up to 512 MiB is decoded once more, in memory. A sharp step or a row of cubes that lies on such a division needs `--sparse`.

**Large chunked timesteps.** At first those over 512 MiB were judged by their absent chunks alone, since each of the 4,096 rows would decode its chunks again. Now the rows are gathered tile by tile. A sound timestep is decoded about once more, and one with a box of zeros a few times.

**Test.** `test_absent_writers.py`, where each case with no fix is an expected failure, and `test_both_commands_tell_several_absent_ranks_from_a_background`.
