# Another FITS extension, or another component of a VTK vector, could be appended

- **Found by.** A model testing the clients and file formats.
- **How it showed.** `PRESSURE` followed `DENSITY`, and `velocity/1` followed `velocity/0`.
- **Cause.** Only `BTYPE` named a FITS cube. A last part that is a number counts timesteps, as in HDF5's `rho/0`.
- **Fix.** With no `BTYPE`, the extension is recorded as the group of an array with no name. A component is recorded as `component0/velocity/0`.
- **After a second test by a model.** Extensions that share a `BTYPE` are told apart too. Numbers in the name of a file's only cube are ignored, since `CUBE1` and `CUBE2` had been refused.
- **Still open.** Extensions with no names have the bytes of timesteps, and are taken so. `test_fields_in_unnamed_extensions_are_told_apart` is an expected failure.
- **Not built.** Making the extension the dataset's field. Every append to an older dataset would then be refused.
- **Cost.** A FITS dataset of an earlier release records no extension, and takes any. A gateway of 0.4.0 refuses a new loader's append of a component to an older dataset.
- **Tests.** `test_unmixed.py`: `test_another_extension_of_fits_cannot_be_appended` and `test_another_component_of_vtk_cannot_be_appended`.
