# Moving or reordering catalog members costs their votes, or the catalog

**Found by** the operator tester, a model, before the release of 0.3.0.

| how it showed | cause | fix | test |
|---|---|---|---|
| `keys renew` with the members' lines in another order renamed them. They evicted each other, and in 4 of 34 runs no quorum came back. | Names went by the order of the list. A rejoining member took the first seat with its address or its name. | A host keeps its name. A seat at another member's address is never taken. | `test_deploy.py::test_members_keep_their_names_in_any_order_of_the_list` |
| After a move, the old machine and the new one evicted each other 18 times a minute. | Each took the seat by its name. `install` also restarted any role whose folder `rsync` had left. | A seat elsewhere is taken only if nothing listens there, and not by a disk that has been a member. `install` has its list of roles. | `test_catalog.py::test_the_machine_that_a_member_has_left_does_not_take_its_seat_back`; `test_deploy.py::test_installing_starts_no_role_that_has_been_taken_off_the_line` |
| A member that moved with its disk voted, but the others dialled its old address. Two such members could not reach each other. | etcd keeps addresses in its own records. | The member updates its seat. | `test_catalog.py::test_a_member_that_moves_with_its_disk_is_dialled_at_its_new_address` |
| A member that was moved back to a machine with an old member's disk never joined, which left four voters. | It looked just like the old machine switched on again. | A disk notes the certificate that its member starts with. Another one shows that an operator has installed it there since. | `test_site_changes.py::test_a_member_moves_back_to_a_machine_that_still_has_its_old_disk` |

**Cost.** One more call when a member restarts.

**Not built.** A seat can be changed only by a quorum, so members move one at a time. Moving all at once takes a back-up and a restore.
