# A falling spectrum on FITS's fourth axis was not made to rise

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** A cube in CASA's order (RA, DEC, STOKES, FREQ) was the mirror of the same cube with FREQ third.
- **Cause.** Only three axes were looked at.
- **Fix.** All are.
- **Test.** `python/tests/test_readers.py`: `test_a_falling_spectrum_behind_an_axis_of_polarisation_is_made_to_rise`.
