# On a narrow link, all three holders sent each block that was read

**Found by** the frames' tester, a model.

**How it showed.** On a gateway's link of 20 Mbit/s, a read of 8 MB took three times as long as its bytes need.

**Cause.** A read asked the next holder after a fixed time, though the first one's answer was arriving.

**Fix.** Reads of blocks and boxes wait while the holder sends their answer, that of an earlier call, or that of one of the next 16. Counting all of its bulk would let a hung disk hide behind cached reads.

**What failed.** At first every such read ended in `no_live_copy`: moving bytes put off a deadline of `Time::max()`, which overflowed.
Then the tester of the data's fixes, a model, saw a read stick for 32 s to one holder on 2 Mbit/s. So moving bytes now count only for twice the time that the gateway's own link needs.

**Cost.** Such a holder is passed over later by that time.

**Tests.** `test_a_block_that_is_slow_in_coming_is_read_from_one_holder`, `test_a_read_passes_over_a_holder_whose_own_link_is_narrow`
