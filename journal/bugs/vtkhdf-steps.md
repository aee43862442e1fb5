# Only the first step of a VTKHDF file was loaded

- **Found by.** The clients' tester, a model.
- **How it showed.** A file with three `Steps` gave one timestep, with no word.
- **Cause.** VTK's reader gives one step at a time.
- **Fix.** Such a file is refused, with the cure.
- **Test.** `test_readers.py`: `test_vtkhdf_with_several_steps_is_not_cut_down_to_its_first`.
