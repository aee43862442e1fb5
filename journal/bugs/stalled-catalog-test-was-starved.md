# A test of refusals during a stall failed once on a loaded machine

**Found by** a run of the whole suite.

**How it showed.** `test_a_stalled_catalog_delays_neither_frames_nor_refusals` failed once. With six at a time on three cores, beside compilers, it failed 12 times in 48. Each had a late answer, mostly a refusal after 200 to 650 ms. None had a wrong one.

**Cause.** The processes were kept from the processor. Such a refusal waits 130 ms for the catalog by design, which leaves 70. In 36 more runs of that kind, the kernel's `schedstat` gave the time that the gateway's loop and the test's own threads
waited to be run. The sum always exceeded the answer's delay beyond 130 ms. In the 8 late runs the test's threads alone waited 183 to 480 ms. With one cluster on those cores, 80 refusals took 130 to 144 ms.

**Fix.** None. The test and the system are unchanged, and the README says that a starved gateway answers late. That the first failure had this cause is inferred.
