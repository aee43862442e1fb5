# Under a megabyte of uploads took over a gigabyte in every gateway, at each start

Found by the rights tester, a model. Block 0 of 320 timesteps of a dataset with 262,144 blocks was enough.

**Cause.** A timestep's first saved block allocated its whole table, 3.7 MB.

**Fix.** A table keeps only the pages that have a saved block (`catalog/records/paged.h`), and scans visit only those. They lie in one vector, in order, so
a whole timestep is the plain array that frames read. Untouched virtual memory would have left the scans, and run out of mappings.

**Cost.** A binary search for each look-up in a timestep that is partly saved.

**Test.** `block_table_test.cpp`.
