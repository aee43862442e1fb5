# A holder that is issued again in another group serves under the old one

**Found by** the testers of operators' tools, models, in 0.2.0.

**How it showed.** An upload was saved on holders in two groups.

**Cause.** Only its join was refused. Gateways dialled its address, and checked the certificate's role and name.

**Fix.** Gateways check the group too, so the holder is down until it has the right keys or a new name. Its `/healthz` and its log say why.

**Cost.** None.

**Tests.** `FleetTest.AHolderWithKeysOfAnotherGroupIsDown`.
