# With a firewall around each site, repair never ends and `dlvr ingest` saves nothing

**Found by** a model testing the core.

**How it showed.** The gateway could call its own site's holders, and other sites could not. An emptied holder there was still short of 13 of 18 blocks after three minutes, with every node up.

**Cause.** That a gateway can dial a holder was taken to mean that anybody can. So such holders were named as relays, or waited to be called back, for longer than the dial lasted.

**Fix.** Every detour ends in the same last resort as a direct dial: the gateway, which all can reach.

**Cost.** Such connections take 2.5 s to make, and use the gateway's link.

**Test.** `TheGatewayRelaysIfOnlyItCanCallTheRelay`.
