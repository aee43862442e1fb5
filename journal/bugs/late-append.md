# An append or a large upload that was given up on lands in a new dataset of the same name

**Found by** a developer, a model, from a lead of the storage tester, before the release of 0.3.0.

**How it showed.** A loader's append was sent again after its dataset had been deleted and made anew, as a stalled gateway would carry it out. The new dataset gained that time, with no blocks.
A plain `PUT` of a block saved the old run's voxels in the new dataset, though its caller had closed the connection.

**Cause.** An append named its dataset by the name alone. A `PUT` without `dataset_id` was dropped only if its connection had ended by the time that the header was read, and that end waits behind a large body.

**Fix.** An append takes `dataset_id`, and both loaders send it. A plain `PUT` of over 32 KiB is dropped if its connection has ended by the time that the block would be recorded.

**Cost.** One more call for each append. A client that shuts down its sending side after such a `PUT` is refused, unless it gives `dataset_id`.

**Tests.** `test_late_calls.py`: `test_a_late_copy_of_an_append_spares_a_new_dataset` and `test_a_large_plain_upload_that_was_given_up_on_spares_a_new_dataset`.

**Not built.** The age of the last bytes tells a small call that was given up on from one that has only finished sending. It cannot here, since reading the header lets fresh bytes in.
