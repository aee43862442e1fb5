# After a failover, Copy link named the dead gateway

- **Found by.** A model that tried 0.2.0's viewer as a user.
- **How it showed.** The link did not open.
- **Cause.** It was the page's own address.
- **Fix.** It names the gateway in use.
- **Test.** `tests/cluster/test_viewer.py`: `test_after_a_failover_the_link_opens_and_cluster_raises_the_alarms`.
