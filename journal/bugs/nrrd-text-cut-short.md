# NRRD in text that was cut within its last number loaded

- **Found by.** The clients' tester, a model.
- **How it showed.** The last voxel was wrong, with no word.
- **Cause.** pynrrd only counts the numbers.
- **Fix.** The text must end in white space, as pynrrd writes it.
- **Cost.** A script's file with no last newline is refused until it has one. It is byte for byte another file that is cut short, so `test_nrrd_as_text_needs_no_last_newline` is an expected failure.
- **Test.** `test_readers.py`: `test_nrrd_as_text_that_is_cut_within_its_last_number_is_refused`.
