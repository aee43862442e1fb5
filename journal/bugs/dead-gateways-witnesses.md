# With one gateway and one holder down, revocations stayed unsettled

Found by the tester of the sessions, a model. Each time, every deletion and revocation got a 503 `unsettled`. Before [sessions](../sessions.md) they got a 200.

| how it showed | cause | fix | test in `test_sessions.py` |
|---|---|---|---|
| Of three holders, one was away past the grace period when a gateway died. It came back, and another died. | The dead gateway's witnesses were the two holders of its last day. A roll call started only when a holder was dropped, and by then the majority was gone. | Any change of the holders starts one, which further changes do not put off. | `test_a_majority_of_todays_holders_settles_a_revocation_without_a_dead_gateway`, and `roll_call_test.cpp` |
| A gateway was moved or rebooted while half of the holders were down. | Only the same boot and port proved its earlier run dead. | So does the lock on its `data_dir`, within one boot. A gateway that is stopped leaves its run's id there, which proves it anywhere. | `test_a_gateway_that_has_moved_does_not_wait_for_its_own_old_session`, `test_a_copy_of_a_gateways_folder_proves_only_a_clean_stop` |
| By reading: two gateways on one machine that both listen on port 0 removed each other's sessions. | They counted as having one port. | Port 0 proves nothing. | `test_gateways_on_ports_of_the_systems_choice_keep_each_others_sessions` |

The first test used to kill two of the dead gateway's three witnesses before a roll call could end. No safe design passes that: those three nodes could be
serving users beyond a partition. It now waits for the roll call.

**What cannot be had.** An id in `data_dir` alone proves nothing after a crash of the machine, since a clone of a running machine has it too. That case, and
a gateway that is lost with half of its witnesses within 14 s of a change, get a true 503 until a holder returns or `dlvr retire --write-off` is run.

**What went wrong.** At first this [stopped a living gateway](returning-holder-stops-a-cut-off-gateway.md) that lacked the catalog.
