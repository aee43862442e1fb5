# Under overload, frames are late (open)

**Found by** the outside checker, with 600 holders and 40 frames a second on one machine.

**How it shows.** Up to 2% of answers are late, and more have holes. [stability.md](../stability.md) has what was tried in the scheduler.

**What is known.** Both versions ran that load in turn, on 32 cores with nothing else. 0.2.0 broke no promise in the one run that was judged, and refused 3.6%. The disk then filled, so no run of this version was judged.
Two runs of each gave these shares of the time:

| | 0.2.0 | `b7fd7c5` |
|---|---|---|
| The machine's cores are idle | 0.28 to 0.30 | 0.16 to 0.22 |
| A gateway's loop runs | 0.27 to 0.31 | 0.21 to 0.31 |
| It waits for a core | 0.12 to 0.15 | 0.19 to 0.30 |

So this version takes about three more cores, not on the loops, and the loops wait twice as long. Where those cores go has not been measured.

**Test.** `KnownIssues.AnOverloadedGatewayComposesTooLate` is expected to fail. It shows one way to be late, and does not reproduce the load.
