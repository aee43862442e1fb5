# A deletion that was refused happens later

**Found by** the tester of data losses, a model, in 0.2.0.

**How it showed.** A gateway's link to the catalog stopped in the middle of a deletion, which got a 503. More blocks were saved through another gateway. When the link returned, all were deleted.

**Cause.** TCP delivered the transaction late. Its only guard was the directory's edition, which uploads do not touch.

**Fix.** A user's change also puts a key under a lease of 5 s, and etcd refuses the whole transaction once that has ended. A gateway that gets no answer waits for the lease's end, reads what happened,
and only then refuses. If it cannot find out, the reason is `outcome_unknown`.

**Cost.** One more write and one more read of the catalog for each creation, deletion, token and drain. A refusal in the middle of such a change comes up to 6 s later.

**Test.** `test_late_calls.py::test_a_deletion_that_was_refused_does_not_happen_later`.

**Not built.** Comparing the revisions of the dataset's pages needs no clock, but a running loader would then starve the deletion.
