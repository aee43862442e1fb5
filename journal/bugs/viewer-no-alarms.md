# The Cluster page raised no alarm for a dead gateway or catalog member

- **Found by.** A model that tried 0.2.0's viewer as a user.
- **How it showed.** With a gateway or two members killed, it showed nothing of what `dlvr status` said.
- **Cause.** It showed only whether the catalog was up, and how many gateways were on record.
- **Fix.** It counts the members that vote and the gateways that answer, and lists the alarms of `dlvr status`.
- **Test.** `tests/cluster/test_viewer.py`: `test_after_a_failover_the_link_opens_and_cluster_raises_the_alarms`.
