# On a narrow link, all three holders sent each block that was read

**Found by** the frames' tester, a model.

**How it showed.** On a gateway's link of 20 Mbit/s, a read of 8 MB took three times as long as its bytes need.

**Cause.** A read asked the next holder after a fixed time, though the first one's answer was arriving.

**Fix.** Reads of blocks and boxes wait while the holder sends their answer, that of an earlier call, or that of one of the next 16. Counting all of its bulk would let a hung disk hide behind cached reads.

**What failed.** At first every such read ended in `no_live_copy`: moving bytes put off a deadline of `Time::max()`, which overflowed.

**Cost.** A holder on a narrow link of its own is no longer overtaken by a faster one once it has begun to answer.

**Test.** `test_a_block_that_is_slow_in_coming_is_read_from_one_holder`
