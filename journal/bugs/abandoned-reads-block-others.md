# Reads that were hung up on held up every user's reads and uploads

**Found by** the clients' tester, a model.

**How it showed.** Beside frames on 100 Mbit/s, one user hung up on eight slices of 16 MB. Another's slice of 16 kB then took 88 s, on an idle link.

**Cause.** A read charged its whole size to the clock that paces all blocks, before it looked for a hang-up, and all later transfers waited for that debt.

**Fix.** A read waits out its time before it begins, 64 kB at a step. Others pass between the steps, and each step looks for a hang-up.

**Cost.** While frames are being made, a lone large read now waits for its own time. Before, the next one did.

**Test.** `test_reads_that_were_hung_up_on_hold_up_nobody`
