# A restore brings back bytes whose loss had been accepted

**Found by** a model reading the recovery's design. **Open.** A fix was built and undone.

**How it shows.** A block is given up with `--accept-loss`, and other bytes are saved in its place. After the restore of an older back-up, reads give the first bytes. The later ones stay on disk, set aside.

**Cause.** A recovery does not question what is on record, and no holder knows that a loss was accepted.

**The attempt.** Before an upload, the dataset's stamp got an entry for each holder that was given up. If holders of three groups showed entries that the record lacked, the dataset was taken off the record and recovered from the holders.
Content whose receipts were only on holders that were given up then yielded to content with a receipt elsewhere. That cured the plain case. A model testing the change found the rest:

| history | result |
|---|---|
| Two accepted losses, and no upload after the second, which so left no entry | **New:** the block flipped to the bytes given up last, even in a running cluster. |
| Two accepted losses, and the holders given up return | **New:** a sound catalog forgot the dataset, and the block became disputed and could be replaced. |
| After the restore, repair copies the old bytes to other holders, with receipts | The old bytes still won. |
| The later bytes are drained onto holders that were once given up | The same. |

**The wrong guess** was that a mark on holders orders contents. Copies move, and a holder can be given up twice. A cure needs an order in the receipts themselves, kept by repair, which changes their format.

**Akin, and open too:** after an accepted loss and a later loss of the catalog, more appended timesteps that were given up outrank fewer that were confirmed since. See `test_timesteps_that_were_given_up_do_not_outweigh_a_later_one`.

**Test.** `test_rival_evidence.py::test_a_restore_brings_back_no_block_whose_loss_was_accepted`, an expected failure.
