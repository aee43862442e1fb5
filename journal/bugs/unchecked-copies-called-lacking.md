# `check_copies` called blocks lacking that it had not checked

**Found by** a model reading the code.

**How it showed.** With one holder's disk stalled, a block with three copies was listed in `lacking_copies`. So was the rest of any timestep that takes over 5 s to read.

**Cause.** The list was made for loaders, which send both kinds again.

**Fix.** The answer lists them as `unchecked`. For those, each holder's index is still asked, so a known loss is named even at the end of a large timestep.

**Test.** `test_boxes.py::test_copies_that_were_not_read_in_time_are_not_called_lacking`.
