# The first certificate to expire left out holders that were off

**Found by** a model testing the operator's tools.

**How it showed.** A holder with 5 days left was lent by night. By day the status gave 823 days, and no warning.

**Cause.** Expiries were taken from open connections alone.

**Fix.** A holder's record keeps the expiry from when it last joined. Revoked holders are left out.

**Limit.** A holder that is renewed while the catalog is down keeps its old date on record, until it next starts. That date is shown only while it is off.

**Test.** `test_keeping.py::test_the_certificate_of_a_holder_that_is_off_still_counts`.
