# One writer on several machines could take a holder's room for loaders

**Found by** a model reading the limits between nodes.

**How it showed.** By reading: stalled loaders on two hosts held the whole 1 GiB, and with the 1,024 connections spread over three, nobody else could connect. Users of one login node shared one account.

**Cause.** Shares went by address, and were a fixed half.

**Fix.** A connection counts for the token in its grant. As on a gateway, a share depends on what is left free, so several stalled writers still leave room. At the limit of connections, the token with the most gives one up. Among callers without a grant, the host with the most does.

**Cost.** One token's loaders get 768 MiB of a holder, and not 1 GiB.

**Test.** `WritersOnManyHostsLeaveRoomForAnother` and `OneWritersLoadersCannotKeepAnothersOut`.
