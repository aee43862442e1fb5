# A drain ends in a revocation

**Problem.** `dlvr drain` tells the operator that a machine may be destroyed. In 0.3.0 a restored catalog could forget that, and fill the holder again.
`test_drained_holders.py` showed it with a restore, a wiped gateway and a wiped holder. The opposite happened too: a cancelled drain came back.

The cause was that a drain could be cancelled at any time. Every copy of that state, on gateways and holders, then needed an order, and a catalog that has
gone back counts the same numbers again. Earlier fixes had added a counter, a random word for each change, and each holder's word about itself.

| option | result |
|---|---|
| Take other holders' word for a drain too | Not built. A stolen holder could drain the rest, and a stale list brings cancelled drains back. |
| Sign and order every change, on all holders | Not built. Two histories after a restore still have no order. |
| Make the end of a drain final | Chosen. A set that only grows is merged by union, and holders already kept one: the signed revocations. |

A drain that has not ended is only in the catalog. Forgetting it costs the moves, and breaks no promise.

**When it is final.** After a restore, a gateway takes uploads once half of the holders have said what is revoked. So `done` waits until a majority,
in three groups, has synced the revocation. With half of the holders down, a drain now waits for one of them, or for the grace period.
Neither count includes holders that are absent beyond that period, and the admin token makes do with three if all others are down. So a gateway that reaches
none of the keepers can still fill drained holders that run, until it meets one.

**A holder that is down** is revoked only if the catalog cannot have forgotten blocks of it. Otherwise its disk may have a last copy, and the drain is
refused. Writing a holder off lets a recovery go on, and does not shut it out.

**Records of earlier releases.** 0.3.0 wrote the same record for a drain that had ended and for one that began while its holder was down, and
0.2.0 for any drain. Reading those as revocations would shut out holders that still have copies. So the director checks them like any drain, and revokes them
when the check passes. Its pauses double up to five minutes, since each check raises a fence.

**What it cost.**

- `dlvr drain` followed by `--cancel` was a way to empty a holder for a while. `--no-wait` still is.
- `dlvr up` would wait 20 s for a running holder that no gateway sees. It now leaves out the revoked ones.
- Each drain's end waits for every gateway, as any revocation does: about 3.5 s if one is off.

**A wrong guess.** When 0.3.0's recording got a drained holder, its regions never counted as whole. Killing that holder did not help: the status counts
every copy that a holder has announced since the gateway started.
