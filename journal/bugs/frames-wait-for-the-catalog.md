# Frames waited for the catalog with no deadline

**Found by** the history tester and the rights tester, both models.

**How it showed.** While three members were paused, a frame with a limit of 1 s came after 5 s, empty. On a gateway that had just started among many datasets,
frames with a limit of 500 ms took 15 s. In 0.2.0, another user's ingest plans held frames up too.

**Cause.** A request was resolved before the scheduler knew of it. It awaited summaries for as long as they took, and without a timestep it awaited every
dataset's pages. Its histogram queued behind layouts and repair plans.

**Fix.** A frame that needs the catalog is refused at 130 ms unless the catalog has been heard since it came, or its limit is over 5 s and the catalog has been silent for under 3 s. (At first such a frame always waited, even for a catalog that was known to be down.) It is refused at its
limit in any case. It loads only its own dataset. Long jobs have threads apart from those that frames wait for.

That alone would refuse a frame straight after an upload whenever etcd syncs slowly. So the call that completes a timestep first waits, for up to 2 s, until the summaries are in memory.

**Cost.** With a catalog over 130 ms away, the first short frame of a timestep that is not in memory may be refused. The read goes on, so the next is not.

**What no design can do.** A catalog that answers and then stalls, or stalls past a long limit, is found out too late for a refusal within 200 ms. No frame can be made without
summaries, and to refuse every such request at once would be needless. The refusal then comes at the limit.
To refuse whenever the summaries are not there at the verdict would keep every refusal in time. But it would refuse the first frame of each large timestep that is not in memory, with no fault at all, which is the commoner harm.
`test_a_frame_is_refused_at_once_if_the_catalog_stalls_amid_its_summaries` is an expected failure: until its refusal is due, the gateway sees the same bytes as if no stall were to come.

**Tests.** `test_a_frame_is_refused_rather_than_wait_for_a_stalled_catalog`, `test_a_new_gateways_frame_waits_for_no_other_dataset`; `test_bulk_work.py::test_a_frame_does_not_queue_behind_plans_for_loading`.

A later find is in [its own file](minority-counts-as-the-catalog.md).
