# The rule for new holders both refused sound uploads and lost blocks

**Found by** a model testing the operator's tools, and a model reading the recovery's design.

**How it showed.** The replacements of two holders in four got 503. And a new holder that most knew, in only two groups, was overlooked after old images, so other bytes replaced its block.

**Cause.** Joining counted heads, while a recovery counts groups. A holder that connected after the recovery was never asked whom it knew.

**Fix.** Joining counts groups too. Each holder's list is read when it connects, and a forgotten name shows a loss. We first let a plain write-off excuse an older holder, as before. Seed 30,432 of the model then replaced a block, so it takes `--accept-loss`.

**Cost.** One more call on each connection. With a whole group and holders of two others down, new holders wait even if most are up.

**Test.** `test_recovery_quorums.py`.
