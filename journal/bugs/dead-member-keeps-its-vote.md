# A member that has moved leaves a dead voter behind

**Found by** the second operator tester, a model, before the release of 0.3.0.

**How it showed.** A dead member was moved to a new machine after a restore, or with new keys from a reordered list. The status said 5 of 5, but etcd had six voters. Two more losses ended the catalog.

**Cause.** A joining member knew its old seat only by address or by name. A restored seat has no name until its member runs, and new keys can rename the members. So it added a seat, and nothing removed the other.

**The invariant.** There are never more seats than a member's config has members.

| rule | why it is safe |
|---|---|
| A member that joins a full catalog first removes a seat that its config lacks, and at which nothing listens. If there is none, it waits and says why. | It replaces one silent seat with its own. A wrong guess costs the other member a fresh join, and no write. |
| Any start removes such seats while there are too many, as 0.2.0 may have left them. | A config that is merely out of date removes nothing, since the number is right. |
| A member that joins, moves or is restored records the date of its certificate. A machine with an older certificate does not take that seat. | One machine dates all of a site's configs. |

The last rule mends a lead of the same tester: an emptied former machine waited for its successor to restart, and then took the seat. A later tester, a model, did the same with one that had been given a renewal before the move. The status now counts etcd's own voters.

**Cost.** One more call at a member's start, and one a second from each gateway. A start waits up to 10 s for each extra seat whose machine is off. New are the keys under `stored/seated/`, and `catalog_seats` in the status.

**Tests.** `test_seats.py`.

| not built | why |
|---|---|
| Remove every silent seat that a config lacks | During a move most configs lack the new machine, which may be restarting. |
| A gateway removes the other seats once all its members vote | A gateway's config may list only some members. |

**What went wrong.** At first the record was of the address that a member had left. A restore forgot it, and the restored members cannot know their former addresses. Each knows its own.

**What is left.** After a restore, a member's seat has no date until that member has run. A former machine that takes it meanwhile must be switched off, as the member's log says.
`test_a_former_machine_takes_no_restored_seat_before_its_member_has_run` is an expected failure.
The founders of a catalog [record their dates too](founders-leave-no-date.md).
