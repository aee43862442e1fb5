# A frame got a 404 or 409 for a timestep that another gateway had acknowledged

**Found by** the tester of the clients' record, a model.

**How it showed.** With one catalog member paused, 3 of 368 frames straight after an upload were denied.

**Cause.** A frame gave its gateway 130 ms to catch up, and was then answered from memory. To pass over a paused member takes 250 ms.

**Fix.** While most members answer a roll call, the frame gets a 503 `no_time` at 130 ms. With a limit over 5 s, as that refusal suggests, it waits for up to half of the limit.

**Cost.** While the catalog is slow, a short frame of an absent timestep gets a 503, and a long one gets its 404 late. At first every frame waited, and the tester of the frames' fixes, a model, saw refusals after 1.07 s.
If none waited, a gateway whose catalog is always that slow could never say 404, not even for a deleted dataset.
So `test_an_absent_dataset_is_denied_at_once_while_the_catalog_is_slow` is an expected failure.

A denial is true only after a read that began after the request, and so it cannot be quick while reads are slow. Two ways round that were weighed.

| not built | why |
|---|---|
| Answer a repeated request from the read that the first one began | The timestep may have been saved between the two. A late answer becomes a wrong one. |
| Acknowledge a new dataset or timestep only once every gateway has heard, as for a revocation | Each timestep's upload would take 3 s more while any gateway is down, and an election that outlasts the lease would still delay a denial. |

**What no design can do.** A gateway that cannot reach most of the catalog cannot know what is new. It answers from memory, so that what was deleted still gets its 404.

**Test.** `test_a_gateway_that_lags_behind_a_working_catalog_denies_no_timestep`, `test_a_short_frame_does_not_wait_for_a_slow_catalog_to_deny_its_dataset`
