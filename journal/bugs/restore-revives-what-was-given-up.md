# A restore brought back bytes whose loss had been accepted

**Found by** a model reading the recovery's design.

**How it showed.** A block was given up with `--accept-loss`, and other bytes were saved in its place. After the restore of an older back-up, reads gave the first bytes.

**Cause.** A recovery did not question what was on record, and no holder knew that a loss had been accepted.

**Fix.** Before an upload, the dataset's stamp gets an entry for each holder that is given up. If holders of three groups show entries that the record lacks, the dataset is taken off the record and recovered from the holders.
Content whose receipts are only on holders that were given up yields to content with a receipt elsewhere.

*Wrong at first:* the first holder's stamp went on record at once, so holders that came one by one were never three. It now waits while any holder is awaited.

*Not chosen:* replacing single blocks on record. Every whole timestep's receipts would have to be read.

**Cost.** After such a restore that dataset's blocks are all read again, and lose their hashes, as after the loss of the catalog.

**Still open,** by reading, with no test. Holders that were revoked instead of written off get no entry, and those that are given up a second time get no new one. Until holders of three groups have shown the entries, the old bytes can be read. They stay if one of the three is written off, though the later ones are kept on disk. To believe fewer would let one hostile holder replace any block.

**Test.** `test_rival_evidence.py::test_a_restore_brings_back_no_block_whose_loss_was_accepted`.
