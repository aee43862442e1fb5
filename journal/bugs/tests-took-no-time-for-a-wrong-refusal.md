# A test took an honest `no_time` for a wrong refusal

**Found by** a developer, a model, who ran the catalog's tests on crowded cores and a stalling disk: `test_a_gateway_that_has_only_a_damaged_record_refuses` failed once.

**Cause.** Its frame needs the catalog, and a frame is refused with `no_time` if the catalog stays silent for 130 ms. The test expected the refusal that names `dlvr recover`.
Pausing the member for 0.3 s gives the same failure every time. The system is not at fault.

**Fix.** The frame must still be refused. If it waited and got `no_time`, it is asked for again, until a frame's own refusal has the advice.
`test_a_record_without_a_checksum_needs_a_majority_and_then_gets_one` had the same race, and waits until its new gateway has the summaries.
