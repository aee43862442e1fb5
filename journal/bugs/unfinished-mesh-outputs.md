# A half-written output of a mesh was saved

**Found by** a tester, a model.

**How it showed.** An output of Athena++ with half of its blocks written was saved with half of its mass, with or without `--follow`.

**Cause.** The checks for absent chunks and holes lay only on the route of plain files. Following took five quiet seconds for an end.

**Fix.** Every file of an output is checked, by `ingest` and by `from_yt` (`readers/finished.py`). The newest output waits for the next if it is in HDF5 and has a stretch of zeros. See [whole-outputs](../whole-outputs.md).

**Test.** `test_an_unfinished_output_is_refused_on_every_route` and `test_following_waits_out_a_pause`.

**What the fix broke.** The 5 of `.hdf5` passed for an output's number, so in a folder `run5` each output owned all the others. A tester found it: `test_an_output_is_not_its_neighbours`.

A tester also paused a run before the field appeared in its newest output, which ended the command. Once an output has loaded, any refusal of the newest now waits: `test_following_waits_for_a_field_that_the_newest_output_lacks`.

Real outputs of Enzo were then all refused, since their file of boundaries has arrays that are never written. yt does not read that file, so it no longer counts. Nor do links that lead nowhere, or arrays of one value that only bear attributes.
