# One host's loaders could take all of a holder's connections and memory for uploads

**Found by** a model reading the code.

**Cause.** The 1,024 connections and the 1 GiB for clients without certificates went to whoever came first. Clients without a grant already gave way, but a writer's stalled job could keep all other loaders waiting.

**Fix.** One host gets half of the bytes, and others overtake it in the queue. At the limit of connections, a host that has most of them gives up its idlest.

**Limit.** Shares go by address, not by token. So a job on several machines can still take all, and loaders behind one relay share a half.

**Test.** `AllowanceTest.OneHostCannotTakeItAllOrHoldUpOthers` and `EndpointTest.OneHostsLoadersCannotKeepAnothersOut`.
