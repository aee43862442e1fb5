# A snapshot that lacks a file is saved with part of its mass

**Found by** a tester, a model.

**How it showed.** A snapshot of Gadget in three files, the last not yet copied, was saved with two thirds of its mass.

**Cause.** yt reads the files that it finds, and the proof sums the same ones.

**Fix.** A snapshot with fewer files and fewer particles than its header states is refused as incomplete, unless it is `sparse`.

**Test.** `test_proofs.py::test_a_snapshot_that_lacks_a_file_is_refused`.

**What went wrong.** At first the check read every dataset's header, and so refused all of openPMD's, for which yt has none. The same tester found that. `test_a_mesh_needs_no_header_of_particles` shows it.
