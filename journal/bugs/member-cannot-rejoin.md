# A catalog member never votes again: beside a hung disk, after a power cut in its rejoin, or once a name is gone

**Found by** a tester who worked from outside, a model, in 0.2.0.

**How it showed.** A member that merely restarted stayed out for good, so that one more loss stopped the catalog. The member with the hung disk showed as up.

**Cause.** Every restart joined afresh. A joining etcd looks up every member's name, and takes its own id from the first member that answers, even from stale memory. A learner's disk
counted as a voter's at the next cold start, and nobody promoted it.

**Fix.** [An intact disk keeps its seat](../catalog-members.md), and a learner fills a folder of its own. That left the first two faults for members that do have to join afresh.
Such a member now writes the first three records of its own log, with the id that it was given, so etcd starts as if it had crashed just after joining, and asks nobody.
Gateways call a member up only if it answers a read that needs a quorum.

**Cost.** We now write a little of etcd's private format, which we already read. Each gateway makes one more read of each member a second.

**Test.** `test_catalog.py`: `test_a_member_joins_afresh_whatever_a_stale_member_says`, `test_a_restart_costs_no_redundancy`, `test_no_acknowledged_write_is_lost_while_pairs_of_members_keep_failing`; `test_rejoining.py`.

**What does not work.** Leaving the stale or nameless member out of `--initial-cluster`: etcd requires the very list that the others have.
