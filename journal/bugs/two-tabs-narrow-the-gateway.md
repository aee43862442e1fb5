# Two tabs on one narrow link got other users' frames refused

**Found by** the tester of the promises, a model. After one user had drawn in two tabs at once over 8 Mbit/s, a user on loopback was refused for 6 to 9 s. 0.2.0 did not do this.

**Cause.** The gateway takes its own link to have narrowed when different clients in a row get slower. It counted connections, and two that share a link slow each other down.

**Fix.** Connections from one address are one client.

**What failed.** At first, connections on loopback went by their user, since tunnels end there. The tester of this fix, a model, got the same refusals with the admin token, and with two users in one tunnel.

**Cost.** Behind a proxy, or in tunnels, each connection learns of a narrowed link by itself.

**Test.** `test_two_tabs_on_one_narrow_link_get_no_other_user_refused`.
