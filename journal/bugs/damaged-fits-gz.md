# A damaged `.fits.gz` loaded with wrong values

- **Found by.** The clients' tester, a model.
- **How it showed.** One flipped bit, which `gzip -t` reports, gave exit code 0.
- **Cause.** astropy stops reading before the stream's checksum.
- **Fix.** The stream is first read to its end. A cube's `DATASUM` is checked too.
- **Cost.** A compressed file is unpacked three times for each opening.
- **Test.** `python/tests/test_readers.py`: `test_one_flipped_bit_in_fits_is_caught_by_its_checksum`.
