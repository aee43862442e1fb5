# A drain handed on forgotten blocks without what tells them from refused uploads

**Found by** the operator tester, a model.

**How it showed.** Two uploads raced for each block, and an older back-up was restored. All three holders were drained and destroyed before `dlvr recover`, which then found two contents of 7 or 8 of the 8 blocks, and took neither.

**Cause.** A drain hands on every copy that is on no record. It left their [receipts](../receipts.md) and the losers' marks behind.

**Fix.** An heir gets a copy's receipt just before the copy. A copy that is marked as superseded is not handed on, just as when its block is on record.

**Cost.** Up to two more calls for each batch of such copies, and one for each check.

**Tests.** `test_drain.py`: `test_a_forgotten_block_is_handed_on_with_its_receipt`, `test_the_losers_of_forgotten_races_are_not_handed_on`.
