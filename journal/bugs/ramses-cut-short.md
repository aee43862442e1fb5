# An output of RAMSES that was cut short loaded

**Found by** a tester, a model, on a real output.

**How it showed.** With half of its file of gas gone, a load exited with 0 and lacked 4.7% of the mass.

**Cause.** yt's reader of Fortran records ignores a short read, and the load's proof reads through it too.

**Fix.** Each file must end on a whole record, and a field's must have every level and domain that its header names (`readers/ramses_records.py`).

**Test.** `test_ramses_cut_short_anywhere_is_unfinished`.
