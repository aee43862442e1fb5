# A holder whose disk has turned read-only cannot be drained

**Found by** a tester, a model.

**How it showed.** A load was interrupted as the disk turned read-only. The drain then said `the holder's disk failed` for ever.

**Cause.** The marks on the load's copies could not be written. Every later call tried again and failed, also the drain's, which only reads them.

**Fix.** Only a call that changes marks fails if they cannot be written.

**Test.** `AMarkThatCannotBeWrittenFailsOnlyThoseWhoChangeMarks`.
