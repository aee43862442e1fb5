# The status says that no block is short while a new disk is empty

**Found by** a tester, a model.

**How it showed.** A script changed three holders' disks as the manual says, and waited for `0 short of copies` each time. The director had just died, and 5 to 9 of 27 blocks were lost. With no fault, the status was wrong for about a second.

**Cause.** A gateway asked only who had written the director's report, and not what it was about. So a report from before a holder's restart counted. The alerts had the same flaw, and also used the gateway's own count for 2 s after it had seen a holder die. `5 of 5 members vote` came from a poll that was up to a second old.

**Fix.** The report names each run that was audited: a holder's boot id, and how often it has found copies lost. It is current only if it names the present run of each holder that is up, and the gateway's own count allows for each that is down. Drains, alerts and the Cluster page use the same flag. A status asks the members anew.

**Not chosen.** One digest of all runs is smaller, but then a gateway that does not reach one holder could never give an exact count. Comparing times would need an audit after each gateway's connection.

**Cost.** The report grows by 4 bytes a holder. A status waits for two or three round trips to the slowest member, and for about 2 s just after one has frozen.

**Test.** `test_fresh_status.py`.
