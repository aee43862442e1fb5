# Repair onto a holder stops after its address changes

**Found by** a model testing the core.

**How it showed.** A lost copy was not back after 240 s, with every holder up.

**Cause.** The holder went on using its open but dead connections to its peers.

**Fix.** A shared connection whose packets have been lost for 2 s is closed and dialled again.

**Cost.** Copies on such a connection begin again, even if the outage was about to end.

**Test.** `EndpointTest.ASharedDialWhosePacketsAreLostIsMadeAgain`.
