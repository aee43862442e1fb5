# `dlvr recover` reports success without the holders on its list

**Found by** a tester, a model.

**How it showed.** The catalog, the gateway and one holder were new, and the five holders with the data were off. The command said that the catalog had recovered, and the cluster served no datasets. It also printed `deleted again` for a dataset that was only hidden, and did not advise `--adopt` for a holder that had been refused.

**Cause.** One empty holder ends a cold start, as in a new cluster. With no loss on record the list was dropped, and the command never compared it with the result.

**Fix.** A list that names a holder unknown to a never-used catalog begins a loss. On any other catalog the command names such holders, and exits with 3. Hidden datasets are left out of `deleted again`. A gateway that has refused an awaited holder's folder advises `--adopt`.

**Limit.** Only the gateway that refused the folder gives that advice.

**Test.** `test_recovery_reports.py`.
