# On narrow links, borrowed colours never arrived

**Found by** a model testing the core.

**How it showed.** With holders on 4 Mbit/s, a `full_detail` frame of 60 s that was coloured by a field on other holders never reached level 0, and listed timeouts from 18 s on.

**Cause.** Each step of a loan, 2 MiB, had 3 s, even while its bytes were coming.

**Fix.** While a task has over 6 s left, the 3 s count from the last bytes. Tasks with less time ask as before.

**Cost.** Such a task stays with a slow lender, though the next may be quicker.

**Test.** `test_they_come_in_full_over_links_that_need_many_seconds`.
