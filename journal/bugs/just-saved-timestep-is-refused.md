# A frame of a timestep that was just saved can get a 409 from another gateway

**Found by** a reader of 0.2.0's tests, a model, who saw that `test_is_ready_on_every_gateway_at_once` depends on it.

**How it shows.** One gateway acknowledges the last block. Another, whose way to the catalog stalls, answers `not_ready` until it has caught up.

**Cause.** A refusal is due in 200 ms, so a frame waits only 130 ms for news. The gateway cannot tell a timestep that it has missed from one that is not saved.

**Still open.** `test_saving.py::test_is_not_called_unready_by_a_gateway_whose_catalog_stalls` is expected to fail.

| not built | why |
|---|---|
| Answer 503 until it has caught up | Every true 404 or 409 would become a 503 whenever the catalog is slow. That is the commoner case. |
| Acknowledge the last block once all gateways have heard | A gateway without the catalog has no summaries to draw by, and one that is down would hold up every timestep for seconds. |
