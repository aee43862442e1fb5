# An upload through a gateway made frames late

**Found by** a tester of 0.2.0, a model.

**How it showed.** Beside one upload from Python, 6 of 24 frames were late, or 13 of 16 were refused.

**Cause.** TCP shares a link by connection, and an upload has many.

**Fix.** While frames are under way, [blocks get 15% of the link](../sharing-a-gateway.md#the-link).

**Tests.** `test_sharing_a_gateway.py::test_blocks_yield_a_narrow_link_to_frames_and_still_arrive`.
