# Following kept every output in memory

**Found by** a tester, a model.

**How it showed.** The loader grew from 346 to 683 MB over four outputs, and kept their HDF5 files locked.

**Cause.** yt's datasets are cycles, and the load all but turns the collector off.

**Fix.** It collects after each load, and keeps no error that refers to a dataset. The same steps now end at 181 and 180 MB.

**Test.** `test_following_keeps_nothing_of_a_loaded_output`.
