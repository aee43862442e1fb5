# After a plain restore, calls were answered from the back-up

- **Found by.** Models testing restores, and one that checked a record of calls.
- **How it showed.** For some seconds a deleted dataset's histogram was served, a deletion hit the predecessor, a live dataset was called deleted, and a series of all timesteps had 2 of 8.
- **Cause.** Each call decided for itself whether to wait for the recovery, and only denials did.
- **Fix.** The one look-up of datasets refuses older ones until enough holders have told of deletions. Calls that take the ready timesteps for all are refused while the dataset is closed. Uploads get a 503.
- **Cost.** After a loss, older datasets give no frames for about 4 s, or for as long as most holders are away.
- **Test.** `tests/cluster/test_recovery_gate.py`.
- **Still open.** `ready` and `saved` list only what is back so far, and do not say so.
