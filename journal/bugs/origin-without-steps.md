# An origin was dropped if the file gave no steps

- **Found by.** A lead of a model testing the clients and file formats.
- **How it showed.** NRRD with only `space origin` or `axis mins`, and FITS with only `CRVAL`, were placed at 0.
- **Cause.** An axis had a place only if it had a step.
- **Fix.** If no axis has one, the step is 1.
- **Cost.** Appending such a file to a dataset of an earlier release needs `--origin 0,0,0`.
- **Tests.** `test_fits_keeps_an_origin_without_steps` and `test_nrrd_keeps_an_origin_without_steps`.
