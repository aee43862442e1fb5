# Loading again succeeds, and sends nothing, when all copies are damaged

**Found by** the storage tester, a model, before the release of 0.3.0.

**How it showed.** The packs of stopped holders were cut short. `dlvr ingest` said "8 of 8 saved (8 of them earlier)", and then every read was a 503.

**Cause.** A plan asked the holders' indexes, which know only of damage that has been read.

**Fix.** Holders read their copies back for a plan, and for `?check_copies`. What they have not reached after 5 s counts as lacking. `dlvr ingest` asks again for as long as that clears some blocks, and sends the rest.

**Cost.** Resuming a load reads all three copies of what is saved, on the holders. Python with `compare_all=False` sends again what holders cannot read in 5 s.

**Test.** `test_upload_identity.py::test_loading_again_replaces_copies_whose_damage_nobody_has_noticed`.

**Not built.** Reading a whole timestep in one call would outlast the loader's 30 s.
