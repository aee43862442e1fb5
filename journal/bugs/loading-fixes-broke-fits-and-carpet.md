# Three fixes of loading broke other files

**Found by** a model testing those fixes.

| how it showed | cause | fix | test in `test_unusual_layouts.py` |
|---|---|---|---|
| The FITS extension `NI57` was appended to `NI56`, and `NI56` was refused once a file had a second cube. | Every number in a lone extension's name was taken to count files. | Only that of `CUBE2` or `T=0.5` is. | `test_extensions_name_fields_where_btype_does_not` |
| Carpet's output was refused beside arrays named x, y and z. | Coordinates had come to outrank `origin` and `delta`. | They do not if `iorigin` shows whose attributes these are. | `test_carpets_own_attributes_outrank_arrays_named_x_y_and_z` |
| Seconds since another day's `DATE-OBS` were appended as the dataset's times. | Dates were compared only within one command. | Such an append needs `--time`, as in 0.4.0, unless it repeats a load. | `test_seconds_of_another_day_are_no_times_of_the_dataset` |

**Still open.**

- The extension `ERR` can follow a primary array, or one with a `BTYPE`. An array with no name must match any, as a bare one from Python does. It has an expected failure.
- The keyword `TIME` counts from `MJDREF` only if it would otherwise contradict the dates. Simulations write the run's time there, so neither reading is safe. It has an expected failure.
- 0.4.0 ignored `TIMEOFFS`. Appending such a file to its dataset shifts the clock, and repeating its append saves the file twice. The dataset does not record that an offset was left out. Ignoring it again would put series with changing offsets out of order, so the changelog says to load these again. It has no test.
