# Files of different fields or units became one dataset

- **Found by.** The clients' tester, a model.
- **How it showed.** `dlvr ingest *.bov` saved pressure as density. `--scale` switched the check of units off.
- **Cause.** Fields were not compared, and units were cleared before they were.
- **Fix.** Both are compared, within a command and against the dataset's `conversion`. Names that differ only in their
  numbers count as one field, unless they state the same time.
- **Cost.** Arrays with unlike names need `--field`.
- **Test.** `tests/cluster/test_importers.py`: `test_a_series_is_of_one_field_in_one_unit`;
  `tests/cluster/test_unmixed.py`: `test_another_field_cannot_be_appended`.
- **What failed.** Refusing every other name would refuse `rho_0001` and `rho_0002`. See also
  [numbered components](numbered-components.md).
