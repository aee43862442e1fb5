# A distant client's first frame is late

**Found by** a model testing the clients.

**How it showed.** At 150 to 280 ms, `dlvr render` took 2.4 to 5.8 s for a limit of 1 s, and exited with 0. Python's first frame does the same.

**Cause.** The limit begins only after up to four fillers have timed the link.

**Still open.** Measuring should get a share of the limit, and state 5 Mbit/s if it is unfinished. That is untried.

**Test.** `test_a_distant_clients_first_frame_keeps_its_limit`, an expected failure.
