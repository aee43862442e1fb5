# A restart deletes a repaired copy, and takes the damaged one back

**Found by** the tester of data losses, a model, in 0.2.0.

**How it showed.** A disk damaged copies and turned read-only. After repair and a restart, the holder had the damaged copies again.

**Cause.** The disk had refused to drop the damaged copy, so a start found two. The first in the folder's order won, unread.
Keeping damaged copies until they are replaced had already ended those exact steps, but any twins, such as those of a crash between two writers, were still chosen unread.

**Fix.** A start reads both of two twins, and keeps one that is whole.

**Cost.** A start reads the items that it finds twice.

**Tests.** `StoreTest.OfTwinsAStartKeepsOneThatIsWhole`; `test_hidden_damage.py::test_a_restart_keeps_the_repaired_copies`.
