# Hours that were set outside those hours never reached the cluster

**Found by** a model testing the storage.

**How it showed.** An owner lent a machine for the nights, by day. It was taken for a steady holder that had failed, and all its copies were made again.

**Cause.** A holder says that it is part-time when it joins, and a paused holder did not join.

**Fix.** A part-time holder that begins a pause joins once, and tries until a gateway has answered.

**Test.** `test_keeping.py::test_hours_that_are_set_outside_them_reach_the_cluster`.
