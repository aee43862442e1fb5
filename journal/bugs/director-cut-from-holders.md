# A director that cannot reach some holders keeps its office

**Found by** the storage tester, a model, in 0.2.0.

**How it showed.** A wiped holder was never refilled, though the other gateway reached it.

**Cause.** The office depended on the catalog's lease alone.

**Fix.** The director reports how many holders it hears. A gateway that has heard more for 10 s takes over. The count only rises with each change, so two cannot take turns.

**Cost.** None. If every gateway is cut off from some holders, those that the best one cannot reach are repaired around.

**Tests.** `test_repair.py`: `test_a_director_gives_way_to_a_gateway_that_reaches_more_holders`.
