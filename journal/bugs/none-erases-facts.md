# None erased what a file said

**Found by** a tester, a model.

**How it showed.** `upload(..., origin=None)` saved the origin 0, 0, 0.

**Cause.** The options were merged over the file's facts as they came.

**Fix.** None is dropped on entry. The same tester found that the manual's `upload(name, *rho)` strips a file's array of its attributes, which no loader can see, so the manual now uses `Volume(rho, at=t)`.

**Test.** `test_none_erases_no_fact`.
