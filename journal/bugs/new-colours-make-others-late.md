# On a narrow gateway link, one user's new colours made another's frame late

**Found by** the audit's `trickle`, a model's, and traced by a developer, a model.

**How it showed.** On 10 Mbit/s, a whole frame of 112 kB with a limit of 700 ms came after 1,053 ms. Just before it left, another user had asked with 1,024 new transfer points.

**Cause.** Those go to each of 18 holders on a connection of its own, so the PNG had a nineteenth of the link for 0.6 s.
Also, a manifest repeats the points, which took 20 kB there, and the largest possible PNG left them out.

**Fix.** Transfer functions that need 2 ms of the link or more leave in turn, and at a fifth of its rate beside a PNG. A PNG's size allows 45 bytes for each point.

**Cost.** On a busy link of about 100 Mbit/s or less, the first frame with hundreds of new points reaches its holders later.

**Tests.** `order_pacer_test.cpp`, `ATinyPictureHasRoomForTheTransferFunctionInItsManifest`
