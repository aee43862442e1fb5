# `dlvr up` erases a restored catalog if the first `up` was interrupted

**Found by** a tester of the operator's tools, a model, in 0.2.0.

**How it showed.** After Ctrl-C in the first `up`, a back-up, a restore and another `up`, the catalog was empty.

**Cause.** Without its mark of a first success, `up` passed `--new`, on which a member erased any log before term 2.

**Fix.** `--new` has no effect: [members found a catalog by themselves](../catalog-members.md#founding), and only if all five are empty.

**Cost.** None.

**Test.** `test_catalog.py::test_only_five_empty_members_found_a_new_catalog`, and `StartRule.NothingIsFoundedWhileAnyMemberMayHaveData`.
