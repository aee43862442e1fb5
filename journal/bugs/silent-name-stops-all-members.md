# One name whose look-up hangs stops every catalog member from starting

**Found by** a tester of saved data and rights, a model, in 0.2.0.

**How it showed.** With no answer for one member's name, none of the others started.

**Cause.** Asio resolves on one thread for each loop, and cannot cancel, so every probe waited behind that name.

**Fix.** Each name has its own thread, shared by those who wait for it.

**Cost.** A thread for each name that is being looked up.

**Test.** `Resolve.ASilentNameHoldsUpNoOther`.
