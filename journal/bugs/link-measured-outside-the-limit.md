# A distant client's first frame is late

**Found by** a model testing the clients.

**How it showed.** At 150 to 280 ms, `dlvr render` took 2.4 to 5.8 s for a limit of 1 s, and exited with 0. Python's first frame does the same.

**Cause.** The limit begins only after up to four fillers have timed the link.

**Fix.** The limit begins with the call. A filler is begun only if it should end within a third of the limit, and what has been seen by then is stated, or else 5 Mbit/s. A suggested limit allows for the time that went.

**Cost.** A distant first frame has less time, and a smaller picture if its link is wider than it could show.

**Test.** `test_measuring_a_distant_link_comes_off_the_limit_and_is_cut_short` and `test_a_suggested_limit_allows_for_measuring_the_link`.
