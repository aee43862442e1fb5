# Four tests of narrow links failed on busy cores

**Found by** developers, models. With eight clusters on five busy cores, 11 of 32 runs had a failure.

**The first slow frame, and the two clients that state their links** were refused at their verdicts in all but one of those. The floor takes 2.3 s of the link, and a limit of 4 s left 1.25 s for drawing. Starved holders needed
0.5 to 0.9 s, which is [over what admission allows](floor-counts-as-its-own-backlog.md). So the tests asked for a speed.

A limit of 6 s passed 40 of 40 runs, at a lower load. It was undone, since a frame of over 5 s is scheduled differently. So they still fail on cores that are shared so far.
With one cluster on two cores, beside a full CI on all cores, 28 of 28 runs of the three passed.

**The request that waited unread** was refused in the other, 71 ms after what the gateway took for its arrival. The kernel tells only when a connection's last bytes came. By the code, a gateway that wakes
sends its probe's next pings, and if it then loses the processor, their pongs come before it reads the request. The test's client now answers no ping.
The misdating itself is [an open bug](pong-hides-a-requests-wait.md).
