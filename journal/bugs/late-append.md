# An append that was given up on lands in a new dataset of the same name

**Found by** a developer, a model, from a lead of the storage tester, before the release of 0.3.0.

**How it showed.** A loader's append was sent again after its dataset had been deleted and made anew, as a stalled gateway would carry it out. The new dataset gained that time, with no blocks.

**Cause.** An append named its dataset by the name alone.

**Fix.** An append takes `dataset_id`, and both loaders send it. Plain calls are dropped [once their connection has ended](late-deletion.md).

**Cost.** One more call for each append.

**Test.** `test_late_calls.py::test_a_late_copy_of_an_append_spares_a_new_dataset`.
