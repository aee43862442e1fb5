# Now and then a sound figure's manifests were called damaged

- **Found by.** A developer, a model, when `test_movies_have_full_detail_and_labels` failed once.
- **How it showed.** `load_manifests` raised an error for a PNG that had just been saved.
- **Cause.** The base64 text had no end mark. Where it needed no padding, bytes of the PNG's checksum could pass for
  more of it.
- **Fix.** It ends in a stop.
- **Test.** `python/tests/test_movies.py`: `test_a_labelled_frames_manifest_is_read_whatever_bytes_follow_it`.
