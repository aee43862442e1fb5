# `--array` loaded another array than the one that it named

- **Found by.** The clients' tester, a model.
- **How it showed.** With `/rho` a link, Python loaded `/initial/rho`. Of two FITS extensions named SCI it took the
  first.
- **Cause.** h5py's `visit` passes over links. `dlvr ingest` did the same for a name's last part, and for a link that is
  broken.
- **Fix.** Both list by every link, and a broken one counts as a candidate. Extensions that share a name go by their
  numbers.
- **Test.** `tests/cluster/test_importers.py`: `test_a_link_is_followed_and_no_other_array_takes_its_place`;
  `python/tests/test_readers.py`: `test_fits_extensions_that_share_a_name_must_be_chosen_by_number`.
