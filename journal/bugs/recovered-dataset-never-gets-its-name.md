# A dataset that came back as `NAME-ID` could never have its name again

**Found by** the operator tester, a model, before the release of 0.3.0.

**How it showed.** After a restore, a loader made an empty dataset of the same name before any holder was up. Or one of three holders was late, so that the name's deleted bearer was kept at first. Deleting that one did not help, and there is no command to rename.

**Cause.** A recovery chose a name once, when it put the dataset back.

**Fix.** Only a recovery can have put a dataset's own random id in its name, so `dlvr recover` takes that off again if the name is free and only one dataset claims it. Its warning says so. The director's own runs rename nothing.

**Cost.** Whoever has come to use `NAME-ID` gets a 404 after such a run, which lists the dataset. A name of 100 characters or more may have been cut, and is not given back.

**Test.** `test_recovery.py::test_a_dataset_gets_its_name_back_once_that_is_free`.

**Not built.** Refusing new names until holders in three groups have answered would prevent only the first case.
