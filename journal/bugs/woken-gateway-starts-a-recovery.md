# A gateway that wakes takes a sound catalog for a forgetful one

**Found by** a model testing the core.

**How it showed.** After a pause that outlasted etcd's compaction, a gateway declared the catalog `recovering`, in 3 runs of 3.

**Cause.** It compared holders' receipts with its old pages, since catching up had read only the directory again.

**Fix.** It loads the pages before it concludes that a holder has more.

**Test.** `test_woken_gateway.py`.
