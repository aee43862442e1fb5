# A mesh's marker could not be named

**Found by** a tester, a model.

**How it showed.** `--fill 1e40` was refused, and the advised scale ruined the field.

**Cause.** The option was never passed on.

**Fix.** A cell has no data if a stored input has the value. That is settled before units are converted and cells averaged, which would both change the marker.

**Test.** `test_a_fill_value_is_no_data_before_anything_is_converted_or_averaged`.
