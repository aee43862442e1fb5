# A script that paused between frames was refused, and got other users refused

**Found by** the tester of the clients, a model. 0.2.0 did not have it.

**How it showed.** A plain WebSocket script sent a request, read up to its final frame, and worked for 4 s. On an idle cluster 4 to 7 of its 8 requests were refused.
After a small first answer, even frames of 200² were. Two such scripts at two addresses had a third user's frames refused for over 8 s.

**Cause.** Such a client answers the ping behind a frame only after its next request. Its pause was taken for the frame's time on the link, or for the round trip.
Two clients in a row that had become slower were then taken to show that the gateway's own link had narrowed.

**Fix.** A pong that follows a request can only show a link to be wider, unless the write itself took half as long. No late first pong behind a request counts as a round trip.
A slow frame tells of the gateway's link only if its write was slow too.

**What failed.** That alone missed a client that works on a preview, or reads again before it asks, as the tester of the fix, a model, showed.
So a frame that only its pong shows to be slower than 4 Mbit/s sets the link to 5 Mbit/s, and starts a new probe.

**Not done.** A ping before a frame's last fragment would time such clients exactly, but a client that follows the manual need not join fragments.

**Cost.** Behind a tunnel that takes whole frames at once, a link that narrows during a drag is noticed only when the drag stops. One of under 4 Mbit/s is overrated there, and its frames can be late.

**Tests.** `test_plain_streams.py`
