# A gateway without the catalog answered 503 for healthy blocks while holders were filled

**Found by** the tester of the fixes to tokens and sessions, a model.

**How it showed.** A gateway lost the catalog, and three holders were added. After the grace period it gave a 503 for blocks that other gateways read, and
frames with `failure` events for healthy holders. It kept its lease, so clients stayed with it.

**Cause.** An [earlier fix](returning-holder-stops-a-cut-off-gateway.md) spared a living gateway whose list only lacks holders, on the wrong guess that blocks
move only when a holder is dropped. They also move when one is filled.

**Fix.** A sign of life counts only while the list has every holder that the director may fill within 20 s. That is enough to end the session first.

**Limits.** A holder whose drain is cancelled can be filled at once. The gateway then hangs up about 13 s after blocks have begun to move, as after a drain.

**Cost.** The gateway hangs up even if no block does move.

**Tests.** `test_a_gateway_without_the_catalog_hangs_up_when_holders_that_it_lacks_are_filled`, `roll_call_test.cpp`
