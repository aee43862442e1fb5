# A floor that needs over a third of its time is refused on an idle fleet

**Found by** a developer, a model, in runs of `test_a_slow_streams_first_frame_is_on_time_and_as_fine_as_its_link_allows`. **Open.**

**How it shows.** With five to seven clusters on four cores, that test failed in 3 of 55 runs. Its link leaves 1.25 s for drawing. The verdict said that the floor needed 1.7 s, though like floors had just taken 0.4 to 0.9 s.

**Cause.** The verdict allows 1.25 times the floor's forecast, and twice the holders' backlog, for floors that other gateways have admitted. By then the backlog includes the floor itself.

**Not tried.** To take its own work out of the backlog would cure it. But that margin also refuses floors whose cost is not known by the verdict, so it needs measuring against the holes that it prevents.

**Test.** `KnownIssues.AFloorThatNeedsHalfOfItsTimeOnAnIdleFleetIsRefused`, an expected failure.
