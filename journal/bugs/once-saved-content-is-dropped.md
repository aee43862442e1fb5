# A block that the catalog has forgotten is dropped 30 days after other bytes take its place

**Found by** the storage developer, a model, by comparing the manual with the promises. A test even required it.

**How it showed.** The record of a saved block went missing, other bytes were uploaded, and after `policy.set_aside_s` all three copies of the first were gone. No fault of the catalog may destroy voxels.

**Cause.** Any copy with other content than the record's counted as the loser of a race. The record was the only evidence of that.

**Fix.** The gateway that answers 409 tells the holders that it is refusing their copies, and only such copies expire.

**Cost.** A loser whose gateway dies first keeps its room until its dataset is deleted. The marks' file has one more field.

**Tests.** `test_damaged_catalog.py`: `test_content_that_was_saved_once_is_never_dropped` and `test_the_loser_of_a_race_is_kept_for_its_time`; `SetAsideTest.ASupersededCopyStaysUnlessItsUploadWasRefused`.
