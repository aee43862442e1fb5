# A dead director is not replaced

**Found by** a model testing the core.

**How it showed.** The director died while the member that the other gateway watched was silent. After 78 s nothing was repaired, and the status called repair current.

**Cause.** A dead watch is found only when the beacon moves, and the end of a lease is the one change that does not move it.

**Fix.** Every 2 s a gateway that does not direct reads the director's key, and renews its watch if that has missed the vacancy.

**Cost.** One read every 2 s for each gateway.

**Test.** `test_a_dead_director_is_replaced_though_the_watch_missed_its_end`.
