# A FITS cube whose spectrum falls loaded mirrored

- **Found by.** The importers' tester, a model, with files written by each format's own library.
- **How it showed.** The same cube looked different with `CDELT3` negative.
- **Cause.** Only linear axes were read.
- **Fix.** A spectral axis with a negative step is flipped. The sky stays as it is stored.
- **Test.** `python/tests/test_readers.py`: `test_a_falling_spectrum_is_made_to_rise`.
