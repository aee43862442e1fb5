# Some new blocks got all three copies on part-time holders

**Found by** a developer, a model, when `test_fields_apart_at_night.py` failed once on busy cores. It then failed in 14 of 90 runs.

**How it showed.** Up to 7 of 270 blocks were unreadable once the part-time holders had left, if they left before repair had moved a copy.

**Cause.** An upload's list of the holders that have stored a cube did not say which are part-time. So the first of those to answer passed for a steady one, a third was asked, and the first three to answer went on record.

**Fix.** The list says so. And three part-time copies end an upload only if no steady holder is left that is making progress, or nothing has moved for four times a put's patience.

**Wrong guess.** The message was a reduction's, so I first read how those fetch through relays.

**Test.** `test_uploads_get_a_steady_copy_though_their_layout_names_none`.
