# The audit called a true timeout false when its holder was cut off

**Found by** the audit's `bare` with seed 3107, a model's.

**How it showed.** A `timeout` ended at 1,918 ms, and its holder had logged at 775 ms that it lacks the block.

**Cause.** The judge's. That holder was cut off from 433 to 2,762 ms, so its answer had not come when the frame's time ran out.

**Fix.** An answer counts from when its holder is back, as an order already did.

**Wrong guess.** That the sound blocks beside a lost one had got their `timeout` too soon.

**Test.** `test_a_holders_word_that_it_lacks_blocks_counts_only_once_it_could_be_heard`
