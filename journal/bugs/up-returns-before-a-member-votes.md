# `dlvr up` returned before a catalog member had any files

**Found by** CI: in `test_old_images_that_look_intact_do_not_outvote_the_one_disk_that_has_a_write`, `--trust-disk` said that a copied disk was no copy.

**Cause.** `dlvr up` took a member to vote as soon as its process had become etcd. Three members are enough for the gateway to serve, so on a slow disk `up` returned while
another had yet to make its log. The test then copied an empty folder. Every test that stops two members right after `up` leaned on the same assumption, as would an operator.
An `etcd` that sleeps for 4 s on that one member gives CI's very error, every time.

**Wrong guess.** That the copy had got the original's stamp through a reused inode. The stamp is a change time, which a copy cannot get.

**Fix.** `up` waits until each member answers a read that needs a quorum. The failing test is unchanged.

**Test.** `test_up_returns_only_when_every_catalog_member_votes`.
