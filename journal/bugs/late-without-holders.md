# Frames were late when many blocks had lost their holders

**Found by** the frames' tester and the pixels' tester, both models.

**How it showed.** With 32,768 blocks in view and all holders dead, 24 of 24 frames were late. On 5 Mbit/s, the manifest alone took longer than the limit.

**Cause.** A piece with no holder was split down to single blocks, on the gateway's loop, and each got three events. Admission sized the PNG from earlier floors, which had no events.

**Fix.** A piece of which nothing can be drawn stays whole. Work that was never sent gets one event for each holder and level, with its blocks in rising order. Admission allows 8 bytes
for each lost block.

**Cost.** None known.

**Tests.** `LostBlocksAreNotGoneThroughOneByOne`, `TheEventsOfLostBlocksCountThoughEarlierFloorsWereSmall`
