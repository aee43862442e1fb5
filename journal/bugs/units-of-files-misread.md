# Three statements of units or time were misread

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** openPMD's `unitSI`, `gridUnitSI` and `timeUnitSI` were ignored. A `spacing=` in metres for a file
  opened with `open_volume` was labelled with the file's km. A VTK title's `1.5D+02` was the time 1.5.
- **Cause.** The factors were not read. The unit of length outlived the spacing that it belonged to. Fortran's exponent
  was unknown.
- **Fix.** Each is followed.
- **Cost.** openPMD's values are now in SI, where 0.2.0 took the stored numbers.
- **Test.** `tests/cluster/test_importers.py`: `test_openpmds_factors_give_si_units` and
  `test_a_stated_spacing_is_not_in_the_files_unit`; `python/tests/test_readers.py`:
  `test_a_time_in_a_vtk_title_may_have_fortrans_exponent`.
- **What failed.** The factor also reached timesteps that were added to a dataset of 0.2.0. That is refused:
  `test_an_unrecorded_dataset_refuses_openpmds_factor`.
