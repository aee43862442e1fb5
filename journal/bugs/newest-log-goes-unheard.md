# Old images outvote a member that is present, if it starts before they have asked it

**Found by** the storage developer, a model, when `test_old_images_do_not_outvote_a_write_that_is_only_in_a_log[slow_to_open]` failed once on a busy machine.

**How it showed.** The one member with a write took 15 s to open its files. Two old images waited only 10 s, and the write was lost.

**Cause.** Members wait longer for a newer log, but only for one that they have been told of. That member had heard from all the others, and had become etcd, before those two had got their own question to it.

**Fix.** The question carries the asker's disk. So whoever has answered a member knows of its log.

**Cost.** None.

**Test.** The same, with `slow_and_unasked`.
