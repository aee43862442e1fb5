# A floor that needs over a third of its time is refused on an idle fleet

**Found by** a developer, a model, in runs of `test_a_slow_streams_first_frame_is_on_time_and_as_fine_as_its_link_allows`. **Fixed in part.**

**How it shows.** With five to seven clusters on four cores, that test failed in 3 of 55 runs. Its link leaves 1.25 s for drawing. The verdict said that the floor needed 1.7 s, though like floors had just taken 0.4 to 0.9 s.

**Cause.** The verdict allows 1.25 times the floor's forecast, and twice the holders' backlog, for floors that other gateways have admitted. By then the backlog includes the floor itself.

**Fix.** Its own work in the backlog counts once, so a floor that is spread evenly needs 2.25 times its forecast, not 3.25.
To leave it out would bring holes: a holder tells of a surprise only from twice the forecast on.

The cluster tests that it hit [asked for a speed](narrow-link-tests-asked-for-a-speed.md).

**Tests.** `Endings.AFloorsOwnWorkIsNotTakenForOtherGatewaysLoad`, and for the rest `KnownIssues.AFloorThatNeedsHalfOfItsTimeOnAnIdleFleetIsRefused`, an expected failure.
