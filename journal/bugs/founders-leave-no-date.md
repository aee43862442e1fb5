# After the catalog was founded again, a former machine took a member's seat

**Found by** a tester of the fixes to seats, a model.

**How it showed.** A member was moved, and the catalog was founded again. While the new machine was down, the former one was switched on, and took its seat.

**Cause.** A machine gives way to a seat that has [a later date](dead-member-keeps-its-vote.md) than its config. Members recorded their dates when they joined, moved or were restored, but not when they founded a catalog.

**Fix.** Every member that starts without a quorum, as founders do, records its date once there is one.

**Cost.** One more short-lived process and one commit for each founder, and a commit at the first cold start after a renewal.

**Not built.** Each member could date all seats in its config. But one run of `dlvr keys` or `dlvr up` dates its certificates seconds apart, so a member whose port is edited would be taken for its own former machine.

**Limit.** A seat has no date until its member has been in a quorum for some tenths of a second. Until then it counts as one that never ran.

**Test.** `test_seats.py::test_a_former_machine_takes_no_seat_in_a_catalog_that_was_founded_again`. It now waits for the date before it stops the member, as its twin for restores does.
