# A plain deletion that a proxy held up destroyed the name's next dataset

**Found by** a tester, a model, in 0.6.0.

**How it showed.** A `DELETE` waited in a tunnel, its client deleted and loaded the name elsewhere, and the old call then took all copies of the new dataset. With a round trip of 150 ms it did so 8 times of 8.

**Cause.** The call had only a name. The gateway relied on seeing its connection closed, and a proxy passes the closing on later than the call.

**Fix.** A deletion needs `dataset_id` or `as_of`, and the refusal gives the id. A revocation needs `as_of` once the user has had an earlier token. See [the design](../naming-changes.md).

**Tests.** `test_naming_changes.py`, the two tests `…_by_name_alone_is_refused…`.
