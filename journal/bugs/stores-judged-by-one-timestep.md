# A store behind xarray or Dask was judged by one of its timesteps

**Found by** the developer of [the earlier fix](narrowed-rules-save-gaps.md), a model.

**How it showed.** After arithmetic, a lost chunk was saved as values if its store had over 65,536 chunks, or left out its background in several timesteps. So was a timestep that had no chunk yet. And the whole timesteps of a preallocated NetCDF file were refused for those to come.

**Cause.** The loader did not know which part the array reads, so it guessed.

**Fix.** If a source may be incomplete, the array is computed once while the reads of that source are noted, and just those parts are judged. Listing and judging all of a store was rejected: one slice of an archive would wait for terabytes.

**What failed.** Taking the last three axes for the volume. A model testing that had components last, so each plane was judged alone, and those of the background were called lost. The axes now follow from what is read, and the volume around a box may clear it. The same model subtracted a mean that had been computed beforehand, whose reads nobody saw. With an operand in memory, the whole source is now judged too, as it was before.

**No fix.** Arithmetic on an array that is already in memory leaves nothing that leads to its store: `test_nothing_tells_that_sum_from_one_that_was_never_in_a_store`. To ask about it would be to refuse every computed array.

**Cost.** That one more computation, in the loader's own process, also for any huge or sharded store.

**Test.** In `test_computed_arrays.py`: `test_only_the_timesteps_that_it_reads_count`, `test_a_lost_chunk_shows_in_a_slice_of_a_huge_store` and `test_the_written_timesteps_of_a_file_load_through_xarray`.
