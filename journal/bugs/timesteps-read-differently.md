# Timesteps of one dataset could have other scales, or be mirrored

- **Found by.** The clients' tester, a model, and the storage tester.
- **How it showed.** Following the advised `--scale` for each file made a growing luminosity fade. After a first append
  with a negative `--spacing`, a second without it was saved upside down.
- **Cause.** The dataset did not record how its files were read.
- **Fix.** Its description has a `conversion`: scale, offset, the files' field and units, and the user's turning of the
  axes. The gateway holds each later `PUT` and append to it.
- **Cost.** A new optional field in the catalog's record. Datasets of 0.2.0 have none: see
  [what they are held to](append-to-an-unrecorded-dataset.md).
- **Test.** `tests/cluster/test_unmixed.py`: `test_a_later_timestep_must_have_the_same_scale_and_turning`.
- **What failed.** Writing the scale into the units would have needed no new field, but `--units` would have hidden it,
  and loads begun by 0.2.0 could not have been resumed.
