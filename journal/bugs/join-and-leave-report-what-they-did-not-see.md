# `dlvr join` and `dlvr leave` report what they have not seen

**Found by** a tester, a model.

**How it showed.** `leave` said that a holder had stopped while it ran in another container, or under a systemd that could not be reached. `join` said that a holder ran, 25 ms before the cluster refused it. Without `node.limits`, `leave` would not remove the cron lines.

**Cause.** A lock whose owner has no process id here counted as none. Failures of `systemctl` and `crontab` were passed over. `join` waited only until the holder listened.

**Fix.** Both commands, and `dlvr down`, fail for a process out of reach. They fail if a unit cannot be disabled, or if lines were put in a crontab that cannot be read now. `join` waits up to ten seconds for the cluster's answer, and says so if none has come.

**Found in the fix,** by another tester, a model: root's `leave` found no unit and no line of its own, and reported success. So `node.autostart` now says which user's systemd or cron starts the holder, and on which machine. A revoked holder is only hung up on, as by a gateway that is starting, so `join` can say no more than that no answer has come.

**Found by repeating the tests** on busy cores: a killed holder gave up its pid file before its data folder, so a `join` straight after `leave` once failed on the folder's lock. Both now wait until the process has ended.

**Test.** `test_lenders_belongings.py`.
