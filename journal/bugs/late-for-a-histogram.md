# The first frame with an automatic range was late and black

**Found by** the tester of the clients' record, a model.

**How it showed.** On an idle cluster, the first request without a range for a timestep of 131,072 noisy blocks came after 1.5 s, whatever its limit, with every block missing.

**Cause.** The range comes from the timestep's histogram, which takes up to 11 µs a block. The request waited for it before the scheduler saw it, and could then no longer be refused.

**Fix.** If the histogram could take over a third of the limit, the frame waits 80 ms for it and is then refused. The counting goes on, and is shared by all who wait for it.

**Cost.** A timestep's first such frame on a gateway can be refused if its limit is under 35 ms for each thousand blocks.

**Test.** `test_a_frame_is_refused_rather_than_wait_long_for_a_histogram`
