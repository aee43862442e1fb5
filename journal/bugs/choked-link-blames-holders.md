# A gateway whose link had collapsed blamed sound holders, and went on overfilling it

**Found by** the audit's `choke`, a model's.

**How it showed.** Two gateways of about 1 Gbit/s were left 40 Mbit/s between them. For the 12 s that this lasted they planned for 64 and 94 Mbit/s, and a sound holder got a `failure`.

**Cause.** The link's figure could fall only to 8% of its peak, lest a spell of lost packets be taken for a narrow link. An overfull link drops packets, and TCP then waits ever longer to send them again, so a holder can be silent for 2 s.

**Fix.** After three choked half seconds in a row the figure can fall to 5 Mbit/s, and from below 8% it grows back six times as fast. In the same scenario it now reaches 10 to 20 Mbit/s.
A silent holder is avoided after 0.7 s as before, but up to 8 s in which the link is choked do not count towards its failure.

**What failed.** At first any moment of a full link gave a silent holder 10 s. A frame whose blender had stalled then waited for it until its deadline, and `test_blending.py` failed.

**Cost.** A holder that really stalls in such a spell gets `timeout`s and not `failure`s for up to 8 s longer.

**Tests.** `Link.FollowsALastingCollapseAllTheWayDownAndSoonBackUp`, `FleetTest.ASilentHolderIsNotBlamedWhileTheGatewaysLinkIsCongested`
