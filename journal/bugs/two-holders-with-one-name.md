# Two holders with one name take each other's place in turn

**Found by** a tester of the operator's tools, a model, by reading 0.2.0.

**How it showed.** A second holder that is started with another's keys was recorded as a move. The first, which no gateway then called, joined again within seconds, and so on. Each change lost all copies on record.

**Cause.** A join under a known name with another address was always taken for a move.

**Fix.** The gateway first asks the holder on record which address it advertises. If that one answers with another than the newcomer's, the newcomer is refused, says so in its log and `/healthz`, and keeps trying.

**Cost.** A move waits until the old process has stopped answering.

**Test.** `test_launch.py::test_a_second_holder_of_one_name_waits_until_the_first_has_gone`.

**Not enough.** Refusing while the old address is live: a holder whose `advertise` has changed may still answer there itself.
