# Flaky holders hung a reduction of a lost block

**Found by** a model testing the fixes to the core.

**How it showed.** A block's three holders had lost their disks, and two took turns to stall for 5 s. Reductions got no answer for as long as that went on.

**Cause.** [An earlier fix](allow-missing-waited-one-second.md) waited while any holder on record had been down for under 10 s. It had no bound, and counted holders that had said that they lack the block. The search could not tell such an answer from silence.

**Fix.** The search reports who answered. A holder that has denied the block is not awaited, and the others are for five pauses of 2 s. A holder on record that is up but silent no longer counts as lacking the block, so the call gets `holder_busy`.

**Cost.** With `allow_missing`, a call is refused while such a silent holder is the only one that may have a block.

**Test.** `test_reductions_under_faults.py::test_flaky_holders_that_lack_a_block_are_not_awaited_for_ever`. None shows the five pauses running out, or the silent holder.

**Still open.** A batch that fetches [waits an hour](slow-fetch-was-called-missing.md) for a holder that is up but stuck. The gateway cannot see a holder's fetches move without a new message.
