# A gateway without the catalog stops serving when a holder returns or joins

**Found by** the tester of the storage fixes, a model.

**How it shows.** The gateway reaches every holder, but hangs up from 10 s after the change until it has the catalog again.

**Cause.** The roll call ends a session whose witnesses lack any holder that is up. That came with the fix for revocations that waited on a dead
gateway's old list.

**Fix.** A gateway that renews its lease through holders names its session, and they tell other gateways. While a list only lacks holders, each such
sign of life puts its roll call off by 10 s. So the session is ended once its gateway has died, as before.

| not built | why |
|---|---|
| Undo the earlier fix | Its `unsettled` revocations would be back. |
| End only lists that lack many holders | Going from four holders to five would still stop the gateway. |
| Spare a living gateway when a holder is dropped too | Its blocks have moved, and it cannot learn where to. |

**Limits.** The session is spared only [until blocks may move to that holder](cut-off-gateway-serves-while-holders-are-filled.md). To serve on would give 503s for healthy blocks,
which the promises forbid, while they have clients leave a gateway that is cut off. So that is a [cost](../../docs/internals/consistency.md#sessions).

**Cost.** Two new fields, and a question to the witnesses every 2 s while such a list lasts. A revocation needs a majority of that shorter list.

**Test.** `test_a_gateway_without_the_catalog_serves_on_when_a_holder_returns`, `roll_call_test.cpp`
