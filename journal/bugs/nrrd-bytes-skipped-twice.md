# A compressed NRRD with a `byte skip` was refused, or loaded shifted

- **Found by.** The refusal was a known issue. The developer of its fix, a model, found the shift while reading pynrrd.
- **How it showed.** A sound gzip or bzip2 file with a positive `byte skip` was called damaged. With `byte skip: -1`, one that was cut a little short loaded, with every value in another cell.
- **Cause.** pynrrd skips the bytes both before and after it decompresses. It also does not ask whether the stream has ended, and -1 counts from the end of whatever came.
- **Fix.** Such a file is decompressed by Python's own modules, which check its end, and pynrrd is given the plain bytes.
- **What was rejected.** Replacing a positive skip by -1 is one line, but would have brought the shift to those files too.
- **Cost.** Reading such a file takes memory for one more copy of it.
- **Tests.** `test_nrrd_skips_bytes_of_what_it_has_decompressed` and `test_compressed_nrrd_of_another_length_is_refused`.
