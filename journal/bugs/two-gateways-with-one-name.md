# A gateway that had been replaced under its name ignored revocations

Found by the operating tester, a model. The old machine had lost the catalog, and took a revoked token for as long as it ran.

**Cause.** Acknowledgements went by name, so the new gateway answered for both, and the holders were never told.

**Fix and cost.** They go by process, and a start ends the other [sessions](../sessions.md) of that name.

**Test.** `test_sessions.py::test_a_replacement_does_not_answer_for_the_gateway_that_had_its_name`.
