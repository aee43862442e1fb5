# Frames that fit a sudden slowdown are broken by their own second tries

**Found by** `test_failover_at_peak.py`, in some runs, and traced by a model in a scripted scheduler. **Open.**

**How it shows.** Every holder slows down sixty times just as ten frames with a limit of 4 s come. Some have holes or are refused.

**Cause.** They are admitted at the old speeds, at which a sketch costs next to nothing. So each piece goes to two groups at once, and is sent again when it is overdue. The holders then have up to 3.3 times the work.

**What was tried.** Each cell is the frames of ten that are not whole, and the sketches' ordered work over what is needed. The heading is the share of the limit that drawing each sketch once takes.

| change | 30% | 50% | 70% | 80% | 90% |
|---|---|---|---|---|---|
| none | 0, 3.3 | 0, 2.5 | 1, 2.3 | 1, 1.4 | 3, 1.4 |
| `is_cheap_sketch` scaled by the fleet's slowdown since the plan | 0, 3.0 | 0, 2.5 | 1, 2.3 | 1, 1.4 | 3, 1.4 |
| no second tries of overdue work before the rescue | 0, 2.2 | 0, 2.2 | 1, 2.2 | 1, 1.1 | 3, 1.1 |
| no twins | 0, 3.0 | 0, 2.5 | 0, 1.5 | 1, 1.4 | 3, 1.4 |
| neither | 0, 1.1 | 0, 1.1 | 0, 1.1 | 1, 1.1 | 3, 1.1 |

**Wrong guess.** That the budget for a cheap sketch's second tries was to blame, since it rests on the old speeds. Correcting it saved no frame, and was undone.

**Why it stays.** Only dropping the twins saved a frame, and they are what keeps a short frame whole when a group stalls. Even without them, frames break from 80% on.
Cancelling one of each pair once holders report the slowdown was not tried. The script leaves out what taking and declining orders costs a real holder, so it may not be the whole cause on real processes.

**Tests.** `slowdown_test.cpp` has it as an expected failure that fails every time. The case on real processes usually passes, so its mark is not strict.
