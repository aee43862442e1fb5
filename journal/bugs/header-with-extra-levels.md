# A plotfile's header with extra levels crashed the loader

**Found by** a tester, a model, in a real plotfile that had been cut down to two of its five levels.

**How it showed.** `dlvr ingest` aborted with a message of glibc's.

**Cause.** yt counts the grids of every level that the header lists, and fills in only those of the levels that it states.

**Fix.** Only the stated levels are counted, as AMReX itself does.

**Test.** `test_a_header_that_lists_more_levels_than_it_states`.
