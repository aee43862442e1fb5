# A task that does not fit its holders' memory is not split

**Found by** a developer, a model.

**How it showed.** Holders of 1 GB never gave `full_detail` of 512³ voxels.

**Cause.** They handed the task back, and the gateway only sent it again.

**Fix.** In a pass in full detail, a piece that all its holders hand back with ample time is split. Other passes still fall back to a coarser level. This was tried only on the virtual clock.

**Test.** `Overload.ATaskThatIsTooLargeForItsHoldersIsSplit`.
