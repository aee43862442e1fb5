# Where CI's half hour went

At 0.3.0 (`0255c1a`), `.ci/run` took 25 to 30 minutes on 32 cores. It linted, built, and ran the two test suites, one after another.
The figures below are single runs on a 32-core EPYC virtual machine that had other work too, so they can be off by a third or more.

## The floor

| stage | core-seconds | how that is known |
|---|---|---|
| Cold build | 4,300 | Ninja's logs: 3,400 for `dlvr`, 900 for the tests and benchmarks |
| clang-tidy 19 | 5,000 | Estimated: 2.45 times version 22's, the ratio on every 30th file |
| Unit tests | 130 | Measured. One program, `render`, took most of a minute. |
| 1,296 Python and cluster tests | 6,800 | Measured, with every node that they start. They lasted 9,900 s in all. |

That is 16,200 core-seconds, or 8.5 minutes of 32 cores. The rest was idleness: eight workers need 20 minutes for 9,900 s of tests, and use under
six cores for it. The fuzzers' second build was a wrong guess: CI only compiles their 13 files.

## What was changed

| change | its own gain | method |
|---|---|---|
| 24 workers instead of 8 | 1,303 s to 505 s | The measured times, replayed through xdist's rule |
| Files that share a cluster start first | 505 s to 445 s | The same |
| clang-tidy 22 | 285 to 116 core-seconds; about 90 s of a run | 18 files. All files took 2,045 core-seconds. |
| Lint on idle cores | About 80 s: all that was left of it | Computed |
| Each unit-test program in four shards | The longest job falls from about 55 s to 27 s, which is one test | Measured |
| Generated sources have their own targets | The slowest file of `api` waits for 15 steps, not 247 | `ninja -t commands`; not timed |
| A finished test's nodes are killed together | 0.7 s to 0.45 s for each of 539 clusters; 6 s of a run | Two tests |
| A passed test's files are deleted | 6.2 GB less left on disk | `du` |

No single check made clang-tidy slow: the dearest took 8%. Every check walked all of Asio, JSON and the standard library in each file, and its findings
there were then thrown away. Version 22 skips system headers. On a file with 19 planted faults, in a header, a template, a coroutine and a `TEST`, both
versions gave the same 19 findings. It has 19 new checks, of which five are off, since they object to global strings, fixed seeds and the like.

## The result

A fresh clone of `9851830` took 700 s, with nothing from ccache and the Debian packages already installed. Other builds and tests shared the machine, and no core was idle until the last half minute.
The build took 233 s (3,800 core-seconds), the unit tests 33 s, and 1,370 Python and cluster tests 425 s. Lint ran beside them, and ended first.

Twelve tests failed in that run, none on a late answer. Ten failed on a rerun of just those tests too: the commit was in the middle of other changes. Of the other two, one passed six
reruns, and one had been deleted by then.

## Keeping timed tests steady

`nice` was the first idea for the linters, and is not enough. With autogroups, Linux shares cores out among sessions first, and `dlvr up` gives each node its own.
This is how long 10 ms of work took after a sleep, beside 16 busy loops on two cores:

| the loops are | median, ms | worst of 40 |
|---|---|---|
| in the same session | 102 | 110 |
| in another session | 14 | 17 |
| in another, with `SCHED_IDLE` | 14 | 18 |
| in another, with `SCHED_IDLE` and a session niceness of 19 | 10 | 14 |
| absent | 10 | 10 |

So the linters ran as in the fourth row, until [they were moved before the tests](steady-tests.md#with-1700-tests). The first row was the place of all pytest's workers, their browsers and commands, and every node that a test had restarted.
With 28 workers and a load average near 150, two of 1,296 tests failed, both on a late refusal. Workers and restarted nodes now have their own sessions.
That this was the cause is likely, but not shown: with six workers on three cores, no answer was late with or without the workers' sessions.

Unit tests keep a core each. With three to a core, `MoreHoldersThanAreDialledAtOnceAreAllMet` did not finish its 300 handshakes in time.

## What was not taken

| option | gain | why not |
|---|---|---|
| A precompiled header for g++ | 2 to 3 s on each of three files of 8 to 22 s | It takes 20 s to make, before anything else can start, and is 244 MB. |
| Asio compiled separately | 1 to 2 s on the same files | About 10 s of a run, and it changes what is inlined on the frame path. |
| A precompiled header for clang-tidy | 0 to 3 s a file | Lint no longer adds to the run. |
| Unity builds | Not tried | Files' private names would collide. |
| Tidying only what changed | Not tried | CI must check all code. |
| Exact longest-first order | 30 s | It needs a list of times, which goes stale. |
| pytest without its plug-ins | None | |

What is left is the build, and the cluster tests' waits for leases and elections. An idle cluster costs 0.3 to 0.4 cores, three quarters of it in its five etcd members,
and holds 615 MB of disk that they preallocate.

## Sanitizers

`scripts/sanitize` builds the unit and model tests twice more, with clang 19 at `-O1`. The figures here are from a machine with a load of 80 to 250 on 32 cores, so they are high.

The first build with the address and undefined-behaviour sanitizers took 10,400 core-seconds, and its tests 1,300. Neither they nor the thread sanitizer found a bug in the program. Three things failed all the same.

| failure | cause | change |
|---|---|---|
| An assertion in Beast's parser of chunks | The preset had dropped `NDEBUG`. Beast 1.81 asserts that five bytes have come once it has seen the last chunk's header, which has three. | The presets keep `NDEBUG`, as the program does. |
| NaN converted to an integer, in four shards of `render` | Idle lanes hold NaN, and their offsets are clamped afterwards. Highway's emulated target does that with a plain cast. | That one check is off for that folder. |
| Two programs crashed before `main` | Function clones are chosen before the thread sanitizer starts, and clang does not define the macro that left them out. | The build defines its own. |

We tried to make the builds cheaper. These are seconds of processor time for `repair/director.cpp`:

| | g++ `-O2` | clang, address and undefined | clang, thread |
|---|---|---|---|
| as built | 26 | 37 | 24 |
| syntax only | 16.5 | 15 | |
| `-O0` | | 26 | 23 |
| with Asio, JSON, protobuf and spdlog precompiled | 25 | 28 | |

The guess was that parsing the libraries dominates, and that a precompiled header would halve every build. It gains a quarter with clang and almost nothing with g++, whose header has 315 MB.
A trace of another file showed the time spread over the project's own headers and their templates, with nothing over 0.6 s. `-O0` would slow the model tests, which already take minutes. Neither was kept.

What was kept is that ccache now goes by paths relative to the checkout. A fresh clone then compiles only what this machine has not compiled before: the ordinary build took 95 s beside the linters, with most files cached.

Giving tests one catalog member instead of five was estimated and not built. A cluster takes about 5 core-seconds to start, half of it etcd's, and its five members idle at 0.2 cores.
For the 170 tests that ignore the catalog that is about 700 core-seconds, or 20 s of a run. The tests mostly wait, so only moving them to a virtual clock would halve their time. That has not been done.

Two cluster tests failed once each with "Address already in use" as a node restarted, while clusters outside the test suite ran on the same machine. The fixture's claim on a block of ports keeps new clusters away, but not a stopped one that had the block earlier and starts again.
That this was the cause is inferred.
