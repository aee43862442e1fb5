# Commands claimed a success that they had not had

**Found by** a model testing the operator's tools.

**How it showed.** `dlvr token create` onto a full disk exited with 0, and the token was gone. `dlvr keys revoke cat1` succeeded, and the member went on voting.

**Cause.** Buffered output was flushed only at the exit, unchecked. A revocation took any unknown name for a holder that had yet to join.

**Fix.** `main` flushes and checks the standard output for all commands. A member's name is refused, as a gateway's is.

**Test.** `test_operator_commands.py::test_commands_claim_no_false_success`.
