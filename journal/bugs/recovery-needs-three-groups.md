# A recovery records nothing while one of three groups is down

**Found by** the storage tester, a model, before the release of 0.3.0.

**How it showed.** With the catalog lost and one of three holders down, `dlvr recover` failed, and every read was a 404, though each block had two good copies.

**Cause.** A record names three holders in three groups, and the new catalog knew only those that had joined.

**Fix.** It [learns of the missing holders](recovery-records-a-refused-upload.md) from the others. One of them fills the place if no live holder can, and its audit shows whether it has the block.

**Cost.** None.

**Test.** `test_forgetful_catalog.py::test_a_recovery_needs_no_third_group`.

**Not built.** Made-up holders would fill the place as well, but stay in the status for ever.
