# What a holder could not read counted as something that never was

- **Found by.** A model testing receipts under disk faults.
- **How it showed.** After a passing read error, a recovery ended and other bytes replaced a saved block, a revoked token worked, or a deletion was undone. Emptied disks and a receipt that a crash had taken did the same.
- **Cause.** Notes and receipts were there or not, and a holder that answered counted as a witness whatever had become of its disk.
- **Fix.** A holder reports what it cannot read, and whether its folder has gaps. A copy without a receipt is left out only if it cannot have been saved: see [generations.md](../generations.md).
- **Cost.** A last copy that stays unreadable needs `--write-off`, and one holder beside two emptied ones needs `--accept-loss`. After a power cut with holders away, an interrupted upload may become a saved block.
- **Test.** `tests/cluster/test_unreadable_evidence.py`.
