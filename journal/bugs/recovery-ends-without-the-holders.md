# A recovery ended without the holders that had the blocks

- **Found by.** Models testing rollbacks and upgrades.
- **How it showed.** With nobody written off, `dlvr recover` exited with 0. A saved block got a 404, and other bytes replaced it.
- **Cause.** It believed the back-up's write-offs, and the drains that 0.3.0 had ended. It knew only the holders in the back-up and in other holders' lists, which an emptied holder lacks.
- **Fix.** A write-off counts only in its own generation, and such a drain counts as unfinished after a loss. Gateways keep the holders, their revocations and the catalogs that they have left on their disks.
- **Cost.** Holders of three groups that stay away must be written off after each power cut, until they are revoked.
- **Test.** `tests/cluster/test_generations.py`.
- **Still open.** If every gateway's disk is lost too, joins and revocations that only absent holders know of are overlooked. That file has both as expected failures.
