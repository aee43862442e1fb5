# A frame got a 404 or 409 for a timestep that another gateway had acknowledged

**Found by** the tester of the clients' record, a model.

**How it showed.** With one catalog member paused, 3 of 368 frames straight after an upload were denied.

**Cause.** A frame gave its gateway 130 ms to catch up, and was then answered from memory. To pass over a paused member takes 250 ms.

**Fix.** While most members answer a roll call, the frame waits for up to half of its limit, and then gets a 503 `no_time`.

**Cost.** If the timestep really is absent and the catalog is slow, that answer comes after 200 ms. The tester of the frames' fixes, a model, saw up to 1.07 s during an election.
A 503 at 130 ms would be on time, but a gateway whose catalog is always that slow could then never say 404, not even for a deleted dataset. So a true answer was put before a quick one,
and `test_an_absent_dataset_is_denied_at_once_while_the_catalog_is_slow` is an expected failure.

**What no design can do.** A gateway that cannot reach most of the catalog cannot know what is new. It answers from memory, so that what was deleted still gets its 404.

**Test.** `test_a_gateway_that_lags_behind_a_working_catalog_denies_no_timestep`
