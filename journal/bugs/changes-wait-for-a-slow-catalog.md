# On very slow catalog disks, a change gets no answer for minutes (open)

**Found by** the tester of the clients' record, a model.

**How it shows.** With 1.2 s for each of the members' syncs, a deletion and a revocation had no answer after 90 s, and a creation was refused after 87 s. With 0.5 s they took 22 to 68 s. No answer was wrong, and nothing was lost.

**Cause.** A change is a chain of reads and writes, each with a limit of 8 or 20 s, and waits for its gateway's other changes. The chain has no limit.

| not built | why |
|---|---|
| A limit that is checked between the steps | One step can take 20 s, and a write that was sent [must be outwaited](late-deletion.md). It would shorten little, and refuse changes that now succeed. |
| Answer `outcome_unknown` at a limit, and let the chain run on | The change could then be made minutes after its refusal, which is [a worse bug](refused-deletion-happens-later.md), unless every step can be cancelled. |

**Test.** `test_slow_catalog.py::test_a_revocation_is_answered_in_twenty_seconds_while_the_catalog_is_slow`, expected to fail.
