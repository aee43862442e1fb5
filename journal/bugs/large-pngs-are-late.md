# Pictures that compress badly, and those of slow clients, were late

**Found by** a tester of 0.2.0, a model.

**How it showed.** Noise was 450 ms late. Users on 5 Mbit/s got late frames, needless refusals, and `timeout`s with 1.6 s left.

**Cause.** Every PNG was allowed 1.5 bytes a pixel, and a link was timed by writes to its socket.

**Fix.** [Measured links, and drafts to fall back on](../delivery.md). A look's [first picture](first-picture-in-new-colours.md) is still a guess.

**Tests.** `test_narrow_links.py`, `delivery_test.cpp`.
