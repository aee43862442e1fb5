# Figures and sweeps mixed a remade dataset with the old one

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** An old frame of density was labelled "heat", and a sweep joined frames of both. Slices a thousandth
  apart at 8500 all had the title "z = 8500".
- **Cause.** Python did not look at a manifest's `dataset_id`. Titles had six digits.
- **Fix.** Figures, orbits and sweeps raise an error for another id. A title has the digits that tell its plane from the
  next.
- **Cost.** To label a saved frame by a dataset that was loaded again, leave `id` out of the description.
- **Test.** `tests/cluster/test_python_client.py`: `test_nothing_is_labelled_or_joined_with_a_later_dataset_of_its_name`
  and `test_a_slices_title_tells_its_plane_from_the_next`.
