# A lone frame on a small fleet waits out its limit, and is all level 3

**Found by** the tester of drains and recovery, a model, on the way to something else.

**How it showed.** Three holders at a thirtieth of a core, 27 blocks, 1500² pixels and a limit of 8 s. Every frame took 6.9 s, was all level 3, and blamed the limit. 0.2.0 drew level 0 in 2 s.

**Cause.** A lone frame gets 0.15 s of the fleet for nothing and pays a little for more. Only after that first finer pass may it take all that fits. Any finer pass casts the floor's rays again, which here cost 0.4 s,
and the floor's error was too small to pay for it. So the first pass was never bought, and the second never offered. `--set schedule=lone:0` confirmed it.

**Fix.** A lone frame that has found no pass worth its price goes on as one that has bought one, once its floor is whole: it takes what fits, in the background. The tester's case now takes 1.6 to 1.9 s, at level 0.

**Wrong guess.** The first test had 64 blocks on faster holders. One block was then free, so it never met the bug.

**Test.** `ALoneFrameTakesTheDetailThatFitsThoughNoneIsWorthItsPrice`.

**Cost,** by the tester of the fix, a model, in one run each on a gateway link of 30 Mbit/s. A second user who arrives meanwhile had 10 of 36 frames all at level 3, against 2, and 3 of 60 short frames refused, against none.
The frame also idles for a sixteenth of its limit before it goes on.

**Still open.** If a small first pass is bought, the frame can end when that does, almost all at level 3: 9 of 9 times with holders on 5 Mbit/s, and never in 0.2.0. By the code, its own bytes then still count as the fleet's backlog.
One small frame of another user ends it too. Not tried: to wait for that backlog would delay every good frame beside other gateways' load. `KnownIssues.ALoneFrameEndsEarlyWithLittleDetail` is an expected failure.
