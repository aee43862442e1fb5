# One stalled relay keeps healthy holders from each other

**Found by** a model testing the core.

**How it showed.** Holders had no open port, and the gateway that had relayed for them was paused. At the other gateway, with all nine up, a reduction of two fields ended with `no_live_copy` for as long as anybody asked. The same came after holders' addresses had changed.

**Cause.** Calls to a holder share one connection, whatever relay they name. It was dropped only if TCP was stuck, and TCP sees only the leg to the relay's kernel. Each new try counted as use, so it never lay idle either.

**Fix.** A connection that was made by a detour is pinged each second. After 3 s of silence it takes no new callers, and it closes once its calls have ended.

**Cost.** A ping a second on each such connection, until a minute after its last use.

**Not chosen.** To close it at once. A full link is silent too, and its transfers would begin again for ever.

**Test.** `test_holders_leave_a_stalled_relay`.
