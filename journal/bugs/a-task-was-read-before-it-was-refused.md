# Tiles that waited to be drawn passed an owner's memory

**Found by** CI, in one run of `test_all_kinds_of_work_at_once_keep_to_the_least_memory` on 32 busy cores.

**How it showed.** A holder with `--memory 500MB` (477 MiB) peaked at 489 MiB. With eight such tests side by side, 7 of 24 runs failed, at 411 to 455 MiB.

**Cause.** A trace of the large allocations showed about 150 MiB of coded tiles at each of the six highest peaks. Only decoded bricks counted against drawing's room, and only once they were loaded. So a task of three blocks was read whole, and then handed back as too large.
The traces and the code showed more of the kind:

- Reading ran ahead by a task for each reader, since only finished fetches counted. A task that was due sooner was read beside a loaded one, and so was a next timestep.
- Up to 160 MiB of spare buffers were kept, whatever the limit. Freed pieces under 4 MiB stayed in the heap, up to 95 MiB of them.
- Noise grows when it is coded, so two buffers of a derivation doubled, and were in memory twice while they did.
- A block that was checked or coded, an answer and one drawn block came to over 411 MiB even so.

**Fix.** Under a limit, a task's indices are read first, and it goes back at once if it cannot fit. Its tiles count, unless it is one block with its colours. Tiles that are on their way count as read.
Under 1 GB a holder keeps no spares, decodes large bricks in turn, and gives freed memory back. The steps in which a new block is in memory twice take turns with large answers: they wait for no peer, so this cannot deadlock.

| MiB, with nine tests side by side | the test, 24 runs | a frame of one block, 6 | with its colours, 6 |
|---|---|---|---|
| before | 326 to 455 | | |
| indices first, turns with answers, one spare | 265 to 408 | 356 to 414 | 366 to 474 |
| no spares, no overtaking, buffers that do not grow | 211 to 404 | 289 to 352 | 301 to 444 |
| memory given back, and every computing step takes turns | 202 to 379 | 254 to 362 | 385 to 456 |
| as it was landed, four side by side | 28 of 28 passed | 339 to 368 | 429 to 450 |

**Wrong guess.** That the earlier fix's 276 MiB was the peak. It was a run in which the kinds of work did not meet, and in the 24 traced runs that holder never drew a block at level 0.

**Cost.** Only holders with a limit pay. They hand back more tasks of several large blocks, and the gateway does not split those. With all three holders at 500 MB, two blocks of 256 of noise had level 0 in 0.6 s, and now have level 1 after the whole limit, as four always did.
At 1 GB, four such blocks took 9 s in one try of two, until the whole cache was counted as room for tiles there. They take 0.7 s, as before.
A large task waits for the one that is loaded. Under about 3 GB, a large read can wait while a new block is coded, and the reverse.

**Limits.** Uploads, regions that are being assembled, and blocks that are read for their summaries or margins are in no account.

**Tests.** That one, `test_a_task_that_can_never_fit_is_not_read`, and `ShortOfMemoryTest` in `reading_test.cpp`.
