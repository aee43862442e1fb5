# A block whose only good copy is a spare is unreadable for some seconds

**Found by** a scripted fault case, in 2 of 14 runs on busy cores.

**How it showed.** Two copies on record were damaged, and the third holder was lost. Reads failed for over 10 s, though a returned holder had a good spare. In the run that waited, the block was read after 12 s, and had three copies again.

**Cause.** Reads go only to the copies on record, so they wait for repair. That it took so long is probably due to repair's rest after its tries at the damaged sources, which was not traced.

**Fix.** [Reads ask the other holders](spare-copy-was-not-read.md).

**Test.** `test_spare_copies.py`.
