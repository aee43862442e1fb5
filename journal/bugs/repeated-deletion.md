# The advised repeat of an unsettled deletion destroyed the name's next dataset

**Found by** a tester, a model, in 0.6.0.

**How it showed.** With half of the holders off, `dlvr dataset delete` freed the name and said to repeat the call. A user loaded the name again, and the repeat deleted that, with exit 0. `dlvr token revoke` had the same shape.

**Cause.** Each run of the command bound itself to whatever had the name then.

**Fix.** An `unsettled` answer leaves a mark on the name. While it stands, a deletion by name only settles the earlier one, and the new dataset is deleted only with `--id`. A revocation's advice has `--as-of`, and that of `dlvr hidden delete` has the id, since the name is no longer listed. See [the design](../naming-changes.md).

**Tests.** `test_the_repeat_of_an_unsettled_change_spares_what_has_the_name_now`.

**A second tester** found that the first fix took an empty `--id` for none, and so deleted by name. And while the holders were still off, a repeat did not say that it had spared the new dataset. Both are mended, with `test_an_empty_id_or_revision_deletes_nothing`.
