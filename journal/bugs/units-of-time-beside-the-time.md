# A file's `time_units` counted only for a time in an attribute

- **Found by.** A model testing the clients and file formats.
- **How it showed.** With `--time-units ms`, 5 s in an array or a `Header` group were saved as 5 ms.
- **Cause.** Only one of the ways to a time looked for its units.
- **Fix.** They apply to every time that has none of its own.
- **Cost.** A dataset that an earlier release loaded from such files has no unit of time, so an append needs `--time`.
- **Test.** `test_a_files_units_of_time_hold_wherever_its_time_is`.
