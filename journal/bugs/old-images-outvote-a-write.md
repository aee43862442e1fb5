# Old images of catalog members outvote the one disk that has a write

**Found by** a test of the catalog that failed now and then, before the release of 0.3.0.

**How it showed.** Two members missed a write, and two were rolled back to whole images, which look intact. With all five present, a cold start lost the write in 5 of 18 runs.

**Cause.** Disks were ranked by the revision in their database, which can be 0.1 s behind the log. The member with the write could tie with the others, and lose by its name.

**Fix.** Disks are ranked by the last term and index in their logs, which is the order that Raft's votes use. The write was then lost in none of 28 runs.

**Cost.** Members read etcd's private log.

**Tests.** `test_catalog.py`: `test_old_images_that_look_intact_do_not_outvote_the_one_disk_that_has_a_write` and `test_old_images_do_not_outvote_a_write_that_is_only_in_a_log`.

**Wrong guess.** That `etcdctl endpoint hashkv` makes a member commit: see [catalog members](../catalog-members.md).
