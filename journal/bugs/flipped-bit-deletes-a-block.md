# One flipped bit in one catalog member deletes all three copies of a block

**Found by** a tester of saved data and rights, a model, in 0.2.0.

**How it showed.** A bit of a fingerprint was flipped in one member's database. The director dropped all three good copies. A flip in a summary left a visible block out of a frame, with no event.

**Cause.** Gateways believed whichever member they read, and a copy that differed from the record counted as the loser of a race.

**Fix.** Records have checksums, and a second member confirms each read. A member that the others contradict is reported and replaced. Other content is only set aside, once three holders confirm the saved one.

**Cost.** 13 bytes a record, and one more round trip for each read.

**Tests.** `test_damaged_catalog.py::test_a_flipped_bit_costs_nothing_and_its_member_is_replaced`, and `test_catalog_chaos.py`.

**What failed.** Checksums alone miss a flipped key: see [evidence](../evidence.md).
