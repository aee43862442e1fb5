# Four faults that the loaders' last mends left or made

**Found by** the tester of those mends, a model. **Open.** No fix has been tried.

| how it shows | cause | expected failure |
|---|---|---|
| After `astype()` or `where()` in xarray, what was never written in a NetCDF file of integers is saved as -32767. | The array no longer says that it was of integers. | `test_the_default_fill_of_a_file_of_integers_is_no_data_after_a_cast` |
| A join of variables in groups loses values outside the first file's valid range. A sound variable is refused if the root group has one of its name. | The first file is searched in its root group only. | `test_the_first_files_valid_range_takes_no_values_of_a_join_in_groups` |
| With `--origin` and `--spacing`, layered mass fractions in per cent, or named in lower case, mirror the field. True coordinates `X`, `Y` and `Z` from 0 to 1 lose their flip. | They are told apart by name and range. | `test_mass_fractions_in_per_cent_flip_nothing` |
| A Zarr shard with a big-endian index is refused as cut short. | The index is read as little-endian. | None |
