# `from_yt` loaded curved grids as boxes, and crashed on others

- **Found by.** The importers' tester, a model, with files written by each format's own library.
- **How it showed.** Spherical and cylindrical data loaded. Particles, gradients and domains with unround edges raised.
- **Cause.** Every dataset was asked for a covering grid.
- **Fix.** Curved grids are refused, and each other kind has its route. See [importers](../importers.md).
- **Cost.** Periodic SPH data is read again for each piece.
- **Test.** `python/tests/test_yt.py`.
