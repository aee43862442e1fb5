# A recovery still sometimes ended on one empty holder

**Found by** a developer, a model, rerunning an earlier tester's script.

**How it showed.** A new cluster of six holders saved a dataset, and at once lost its catalog and one holder's disk. With only that holder up, `dlvr recover` exited with 0, the dataset got 404, and another took its name.
The saved one returned under a stand-in name. This showed in about 1 run of 4.

**Cause.** A gateway noted the holders on its own disk twice a second, and nothing waited for that. Killed within half a second of their joining, it knew of none but the emptied one. Deletions and revoked holders had the same gap.

**Fix.** A change to the directory wakes every gateway's writer at once. A creation, an upload, a deletion, a revocation and the end of a drain each wait for the answering gateway's.

**Cost.** One sync of the gateway's disk after each change to the directory. A disk that hangs holds calls up for 5 s, once. From then on it counts as lost, as one that fails does.

**Test.** `test_gateway_memory.py`.
