# A final picture was late behind its own preview

**Found by** `test_a_slow_stream_is_refused_what_its_link_cannot_carry_and_the_suggested_limit_works`, which failed now and then on a busy machine.

**How it showed.** On 5 Mbit/s, noise with a limit of 10 s came up to 1.2 s late: a preview of 1.4 MB, and then a final picture of 4.9 MB.

**Cause.** The largest possible PNG fitted on a free link, so the frame made no draft. Its preview left room only for twice its own size. The test met that only when load moved the suggested limit into the gap.

**Fix.** Without a draft, a preview must leave room for the largest PNG, and a stream's frame makes a draft for that. What the link is still sending counts too.

**Cost.** One more PNG for such frames.

**Test.** `AFinalPictureThatCannotFollowItsPreviewGivesWayToADraft`
