# Holders that leave at night

**The problem.** A third of a loaned fleet may be switched off every evening. 0.3.0 took each of those absences for a loss.
On 60 real holders with 1,728 blocks, 20 left three times, for three grace periods each. The first night copied 353 MB, and left 86 blocks
unreadable. The leavers came back with 246 MB, and were made to drop all but 84. Later nights left 48 and 35 blocks unreadable, and only got
cheaper because the leavers were never filled again. With quick filling, a sixth of all copies would have moved every day.

**The choice** is in [the manual](../docs/operating/storage.md#part-time-holders). A block still has three homes, and no record of a block has changed.
It has four parts: a grace period that a holder earns, steady homes, putting returned copies on record again, and the owner's word.

## What each part gains

`days_bench` runs the real `find_needs`, `plan_repair`, `plan_rebalance`, `make_layout` and `Attendance` on 3,000 holders in six groups, with 65,536 blocks.
989 leave at 18:00 and return at 8:00 on the next weekday, each within 90 minutes of that. A day runs from noon to noon, and day 1 is a Monday. Seed 1.
It models no regions, no full disks and no catalog, and its loop of audits and sweeps is a model of the director's.

| options | % of copies copied on day 1, 2, 3, 4 | most % of blocks unreadable | % of copies on leavers after day 4 |
|---|---|---|---|
| `--no-learning --no-keeping`: the rules of 0.3.0, with today's filling | 33, 20, 17, 17 | 2.3, 0.3, 0.01, 0.02 | 3 |
| `--no-learning`: only keep what comes back | 30, 30, 30, 30 | 2.3, 2.6, 3.0, 3.4 | 33 |
| `--no-keeping`: only learn | 33, 7.7, 8.7, 5.7 | 2.3, 0.9, 0, 0 | 28 |
| both: the default | 30, 1.9, 0.29, 0.27 | 2.3, 4.1, 0, 0 | 30 |
| `--declared` before the data is loaded | 0.02, 0.01, 0.01, 0.01 | 0, 0, 0, 0 | 33 |
| `--by-groups`: two whole sites leave | 31, 0.45, 0.21, 0.21 | 0, 0, 0, 0 | 32 |

From day 3 to day 33, weekends included, nothing is unreadable and at most 0.32% is copied in a day. From day 31 nothing is copied. Seeds 2 and 3 give 0.33% at most, over a week.

So keeping copies does harm without learning, and it makes the second night worse in any case: the leavers have their share again, and are not yet known.

On the real cluster above, one run each:

| | MB copied in night 1, day 1, night 2, day 2, night 3 | unreadable by night | the leavers' MB at first, and on day 2 | worst 5% of night 3 |
|---|---|---|---|---|
| before | 353, 67, 62, 51, 52 | 86, 48, 35 | 246, 78 | 30.2 dB |
| after | 326, 14, 0, 16, 0 | 85, 85, 0 | 213, 213 | 48.0 dB |

Its days are so short that the substitutes still have their copies at night, and stand in for the sleepers without moving a byte. The simulation has no such help.

## One steady home, or two

One was the first design. It leaves a quarter of the blocks on a single live holder every night. With `--deaths 0.001 --outages 0.01`, over days 3 to 35:

| | most % unreadable | … in days 32 to 35 | % copied in a day: mean, most |
|---|---|---|---|
| `--one-steady-home` | 0.19 | 0.16 | 0.76, 1.16 |
| two, over 30 days | 0.12 | 0.003 | 1.06, 1.47 |
| `--part-time-share 0`, for comparison | | | 1.06, 1.39 |

Most of that copying is for steady holders that are out for longer than ten minutes. The second home costs 7.7% of the copies once, and the leavers end with 23% of
the copies, not 31%. A cube's turn follows from its hash and the date, so the pace needs no state, and outlasts the director. New layouts have two from the start.

## Options that were not built

| option | why not |
|---|---|
| Part-time after one absence | It would spare the second night. But one outage of most of a fleet would then move most of the data onto the rest. A longer grace period moves nothing, so that does begin with the first. |
| A grace period of twice the longest absence | The first weekend would set off a full repair. The sum grows with the evidence, and covers a weekend after three nights. |
| Four days for every part-time holder | Two slow reboots would buy a dying machine four days. |
| A fourth copy on a steady holder | Every record, frame and recovery has three places. |
| The history in the director's report | That is written twice a second during repair. A holder's own record is written once for each return, and every gateway needs it for uploads. |
| The holder keeps its own history | It knows when it was off, but not when it was out of reach. |

## Wrong guesses, and costs

- The start of an absence first came from the director's report. A cluster that is switched off for a weekend would then have been held against whichever holders stopped first. Now only what one gateway has seen counts.
- A morning is not free even when all copies are kept: the first holder to return with an unreadable block is copied from, since the other two are past their grace.
- With 3.9 million blocks and 3,000 holders, `find_needs` takes 17 ms by day and 41 ms at night (138 before blocks that only wait were passed over). With a spare copy of every block it takes 1.6 s, so an audit asks only about its own holders' copies. All of that is off the loop.
- A part-time holder that dies is replaced after up to four days. In the simulation with deaths, 50 of 65,536 blocks had a dead home on the last day.
- Data that is loaded at night goes to steady holders alone.
- A director that starts at night has not heard which regions the sleepers have, and mends no regions until nine tenths of the holders have been heard.
