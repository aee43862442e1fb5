# An empty word counted as the number 0

- **Found by.** The clients' tester, a model.
- **How it showed.** `dlvr ingest --fill "$UNSET"` made every zero no data.
- **Cause.** CLI11 reads it so, and only whole numbers were checked.
- **Fix.** No option for numbers takes an empty word.
- **Test.** `test_importers.py`: `test_an_empty_word_is_no_number`.
