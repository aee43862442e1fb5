# `dlvr up` succeeds with nodes left out or stopped, and fails after a retirement

**Found by** a tester of the operator's tools, a model, in 0.2.0.

**How it showed.** Without one holder's config file, all later holders were left out. With a member's port taken, `up` succeeded, and the member stopped 10 s later. With a retired gateway, it waited
120 s, and killed what it had started. Two `up`s at once left the cluster down.

**Cause.** It counted config files up to the first gap, did not wait for members to fail, waited for every gateway, and took no lock. It also wrote every URL into `gateway.urls`, which named a retired gateway for good.

**Fix.** It lists the folder, and names a config file that is missing beside its data. It checks the ports first, skips a retired gateway, locks the folder, and leaves the URLs to the catalog.

**Cost.** None.

**Test.** `test_launch.py`: `test_up_fails_if_a_members_port_is_taken`, `test_up_goes_on_after_nodes_have_been_retired`, `test_two_ups_at_once_leave_one_cluster_running`.
