# What could make a sound build fail its tests

The cluster tests time real processes, side by side, on machines of any speed. `scripts/test` then gave each worker four cores. To find what would
fail first, the tests were run with far less, and with AVX-512 switched off through Highway's `DisableTargets`.

| commit | tests | cores | workers | failed |
|---|---|---|---|---|
| `51f9a86` | all 262 | 8 | 8 | 0 |
| `51f9a86` | 126 that use frames | 2 | 2 | 0 |
| `af418a6` | all 271, beside a build | 8 | 8 | 0 |
| `23bece2` | all 271 | 28 | 8 | 0 |
| `23bece2` | 61 of time, failover and the clients, twice | 2 | 3 | 0 |
| `032702d` | all 272, beside clang-tidy | 4 | 6 | 0 |

So a slower processor alone is no likely cause. The faults below were found by reading, and none was seen to fail a run.

| fault | why it is rare | fix |
|---|---|---|
| Clients kept 15 ms of the grace for reporting `late`, and a test holds them to it. | It needs busy cores. [clients.md](clients.md) has the figures. | They keep 50 ms. |
| `dlvr up` takes any block of ports that is silent, and some tests stop a whole cluster. | It picks one of 704 blocks: about 1% of runs, by estimate. | The fixture holds its clusters' blocks. |
| The harness killed a node by its id long after `dlvr down`. | Ids must have come round, which they do after 32,768 threads. | It also compares the start time. |
| A node's abort or data race failed no test, since other nodes cover for it. | It hides faults, and causes none. | The fixture reads the logs. |

These did fail, with three workers to a core.

| test | cause | fix |
|---|---|---|
| A download in the viewer | Chromium reserves the name with an empty file. | `Browser.download` waits for its content. |
| A part-time holder's grace period | The director missed a return that fell between two of its turns, and kept the earlier absence's date: 2 of 8 runs. | The program goes by the roster's date. |
| A denial from memory | The test's proxy made the member seem too far away to be called silent: 7 of 8 runs. | It uses no proxy. |

## With 1,700 tests

With three workers to four cores, and clang-tidy beside them, over half of CI's runs failed, each on one or two other tests.
Three things that the tests shared were taken away together, so their separate gains are not known.

| they shared | why it can fail a test | now |
|---|---|---|
| One disk | 120 etcd members sync to it, and a frame gives a silent catalog 130 ms. | Clusters live in `/dev/shm` if there is room. Power cuts are simulated by a library, so no cluster test needs a disk. |
| Cores with clang-tidy | Holders draw at idle priority too, and measure how many cores are free. | The linters end before the first test. |
| Cores with each other | About 130 tests depend on a short limit or a measured speed. | They are marked `timed`, and run last, with three cores a worker. |

These runs were in memory, on 8 cores that builds and other clusters kept full. They leave out `test_failover_at_peak.py`, which was being rewritten.

| commit | tests | workers | failed |
|---|---|---|---|
| `2ee9cbb`, with frames shared | all | 8 | 0 |
| `edc66e8` | all | 12 | 1 |
| between `edc66e8` and `37ca89e` | all | 14, and up to 10 more beside them | 4 |
| `37ca89e` | the timed ones | 5 | 0 |

Three of the five failures were faults of the system, and not of a test.

| test | cause | fix |
|---|---|---|
| A catalog that has yet to be marked | [An outvoted member spared another its cold start.](bugs/outvoted-member-spared-a-cold-start.md) | It is asked through the log. |
| What 0.3.0 stored opens whole | [A gateway lost a holder's list of regions.](bugs/gateway-lost-a-holders-regions.md) | Reading begins a step later. |
| A worse picture is not shown | The viewer never improved a picture whose holes came from timeouts. The test's limit of 2 s, which is not its subject, had left such holes. | It does, and the limit is 5 s. No test makes such holes on purpose. |
| A slice tells of lost holders | The message begins with their count once the page has heard it. | The test looks anywhere in the message. |
| A gateway that starts while holders stall | An event named a fourth holder, in a pass that took 1.4 s and not 0.06 s. It was probably starved, with three workers to a core. | None but the mark `timed`. |

Three more were found by reading. Holders that a second `dlvr up` added had a block of ports that no fixture held. A wipe could meet a member's learner that was
still writing. And a test of the viewer counted its requests only after the one that it waited for might have left.

Logging every `wait_for` that took over a quarter of its time showed only fixed periods of the system. The closest are the scrub's (39 s of 48) and a write's timeout (20 s of 30).

Clusters now share frames, as the product does. A test that repeats a view to see a fault or to make load was at first marked `no_sharing`, since a recent picture would pass it unseen.

Later runs found four more, each once.

| test | cause | fix |
|---|---|---|
| A flipped bit costs nothing | It compares two members' records, and one record's lease ended between the two reads. | It waits for that end first. |
| Python outlasts a rolling restart | By reading, its hook ran on two of the client's threads. One restarted a gateway while the other still waited for it to die. | The hook takes a lock. The test ends by taking it too, since a thread was still at work in 1 of 96 teardowns. |
| A holder fails behind a full link | It polls a holder's log, and probably met a line that was half written. | Only whole lines are read. |
| A recovery that has missed a whole drain | Under AddressSanitizer the drain waited 10 minutes for a holder, slowed 400 times, to note the revocation. That note was paced like a write of blocks. Probably the idle process alone used more than its share, so its debt only grew. | The note has the thread for notes, which is not paced. |

## Sanitizers

| build | commit | cluster tests | cores, workers | reports | failed |
|---|---|---|---|---|---|
| address and undefined behaviour | `af418a6` | all 241 | 8, 6 | 0 | 0 |
| address, with use after return | `8ef0bb9` | about 590 with faults | 14 busy ones, 12 | 0 | 2 |
| thread | `51f9a86` | all 232 | 8, 4 | 0 | 4 |
| thread | `23bece2` | 54 | 2, 2 | 0 | 6 |

The two are that drain, and a hung disk that lacked a pack afterwards. A model later made that symptom on purpose, and the packs that went were all fourth copies. So the test now waits until there are none before it spoils the disk. That was not enough, probably since a cube can still move while the disk hangs. So until the holder is out of service, the test requires as many packs as it has copies on record, and after that every pack.

The four are the failover tests that post a frame. It is the second gateway's first, so that gateway allows 40 ms for composing its megapixel.
Under the sanitizer that takes 210 to 290 ms, against 15 on one core with AVX2. Streams pass, as their previews correct the estimate first.
Timing one picture when a gateway starts would remove the assumption, and has not been done.

The six had late answers, mostly refusals, or early `timeout`s. Two instrumented clusters shared two cores, so the gateways were probably starved. [Later runs](bugs/black-frame-under-sanitizers.md) measured that.

## With nodes paused at random

To make rare orders common, a throwaway plugin paused a random node of each test's cluster about every 0.6 s, for 50 to 400 ms, and held up two restarts in five for up to 1.5 s.
Nine or ten workers shared six cores, on which builds also ran. Of about 950 such runs of untimed tests, 137 of them with pauses of up to 0.9 s, none failed by a race.
The guess that many tests race a restarted gateway was not borne out. The one failure came in 610 runs without pauses.

| test | cause | fix |
|---|---|---|
| A part-time holder is not waited for for ever | The restart that declares it took 1.7 s. Until then it is a steady holder, with a grace period of 1 s, so its copies had gone before the test began. | The gateway is down during that restart. |

Later, the pauses did show that four uploads through a distant catalog came close to their deadline: that test failed 1 of 4 runs, and 19 of 20 with up to 16 workers on the six cores.
Since a commit that meets a fence [costs fewer round trips](bugs/fences-starve-queued-uploads.md) and the deadline is 60 s, it has passed 26 of 26, with up to nine workers and 16 of them with pauses.
That overload also failed four runs of timed tests of the viewer, three of them while waiting for the first frame. The same tests then passed 16 of 16.

Holders draw only on idle cores, so the untimed tests now have a worker for every two cores.

## Tests that had been loosened

A model compared these commits with today's tests.

| commit | what it changed | verdict |
|---|---|---|
| `6e1ec5d4` | The failover on swamped holders came to excuse any exception. | Loosened. It is not restored here. |
| `49f342a9` | Python may take a smaller PNG in the failover on saturated holders. | Loosened, for a refusal that comes before the fault. It is not restored here. |
| `44b4d12c`, `108f971e` | The slow revocation's expected failure was no longer strict. | The bug is fixed, and the test must now pass, within the same 20 s. |
| `108f971e` | A holder was slowed 400 times, and not 1,000, during a drain. | Restored, since the note that held the drain up is no longer paced. |
| `496f65f6` | Two cases of copying at 3,000 holders became expected failures. | Both must now pass: one at its old bar, the other at one that [the links allow](copying.md). The test of the scavenger beside steady traffic, which `f7e20c2f` had replaced with one of bursts, is back at its first bars. |
| `813a8e0a` | A timeout may come earlier the longer its delivery took, with no cap. | Kept, as that is the rule: 250 ms and twice the real delivery. The old check credited a guessed delivery too. A new test holds the checker to the rule within 1 ms. |
| `1291d574`, `0eecb5fb` | A lagging gateway gets 30 tries, and not 8. | Kept. A false denial now fails the test at once, where it used to be passed over. |
| `c34ff415` | Recovery became automatic, and its tests were rewritten. | Most changes follow from that, such as 503 for 409, or no refusal before a `dlvr recover` that is no longer needed. Three checks had been weakened without need, and are exact again: an append's reason, an upload's status, and the complaint about an unsettled deletion. |
| `edc66e88` | Clusters moved to memory. | 17 tests of saving and power cuts are marked `on_disk`. They run by themselves on a real disk, and passed four times each. |

That complaint names the running gateway as one "that cannot be reached", since it means the session from before its disk was wiped.

Most fault tests now share frames, as the product does. `afresh` changes the background by 10⁻¹², so the picture and the work stay the same, but no recent frame can stand in.
`Noise.draws_whole` asks for both the usual view and a fresh one. `no_sharing` remains where a test repeats a view to make load or to time a link, and in `test_checking.py`, `test_slow_catalog.py` and `test_failover_at_peak.py`.

The test of the viewer's refusal once got a whole frame in 0.118 s, though all groups but the gateway's were 300 ms away. It had assumed that the one near holder never has a copy of every block, and now stops that holder.
Starving the browser, the first guess, did not make it fail. Its screenshot showed the frame.

## Two fields that were not apart

`test_holders_leave_a_stalled_relay` failed once in its set-up, before any fault: each of 125 blocks of two fields had a holder in common. All nine holders were up.
Shares follow measured speeds, so that happens if one holder of each group has found many idle cores while the others found less than one. **That cause is inferred,** since the logs have no speeds.
On busy cores nine holders' speeds differed sixfold, and 2.6-fold with one core each. Both tests that load fields so now give each holder one core. They assert what they did before, and passed ten times side by side.

## A block that would not stay lost

The test of colours that lie apart kills all three holders of a block, and expects the frame to lack it. Once, on two busy cores, the frame was whole.
Our first guess was a borrower's cache, but a task without lenders never looks there. The test had the short grace period of `dlvr up`, 20 s, after which holders also count as settled and copies move for balance.
Its log shows regions moving just before the kills, so we infer that a spare copy was left. With six such tests on four busy cores, repair gave the block a new holder in seven of the 14 that got that far.
That test and its sibling now have the grace period of a real cluster, and assert what they did before.
