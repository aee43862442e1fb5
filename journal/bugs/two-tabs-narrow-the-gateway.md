# Two tabs on one narrow link got other users' frames refused

**Found by** the tester of the promises, a model. After one user had drawn in two tabs at once over 8 Mbit/s, a user on loopback was refused for 6 to 9 s. 0.2.0 did not do this.

**Cause.** The gateway takes its own link to have narrowed when different clients in a row get slower. It counted connections, and two that share a link slow each other down.

**Fix.** Connections from one address are one client. On loopback, where tunnels and proxies end, those of one user are.

**Cost.** Behind a proxy on another machine, each connection learns of a narrowed link by itself.

**Test.** `SharedSendMeter.ConnectionsThatMayShareALinkOfTheirOwnSayNothingOfTheGateways`.
