# A few slowed holders seemed up to a hundred times faster than they were, and got most of the blocks

**Found by** a developer, a model, who was tracing why 0.3.0 loaded three times slower than 0.2.0 on slow cores, and was 10 dB worse there.

**How it showed.** 150 holders with `--slowdown 12:120` started at once on five cores. Nine of them took four fifths of a dataset, and one that is slowed 44 times took 322 MB where its
peers took 10. Loading took 287 s against 0.2.0's 78. Its regions came minutes later, so the checker's frames were drawn without them.

**Cause.** A holder that woke late from the throttle's sleep kept that time as credit for its next piece of work, though the comment there said that it did not. At a crowded start its five probes
were then free and slow in turn, and the median was a free one. The usual speed, which places blocks, takes a drop for a passing slowdown, so the error lasted for minutes.

**Fix.** The throttle writes off a late wake as soon as it has woken.

| speed × slowdown of 150 holders, just after `dlvr up` | least | median | 97th percentile | most |
|---|---|---|---|---|
| before | 205 | 390 | 12,573 | 38,194 |
| after | 100 | 331 | 478 | 540 |

On that fleet with `--slowdown 18:180`, loading then took 92 s, and 0.2.0 took 95. At full size on slow cores, loading fell from 202 s to 96, but the median rose only
from 31.8 to 33.9 dB, on other seeds. So this was most of the lost loading time, and little of the lost quality.

**Wrong guesses.** That a fix to the scheduler had cost the quality. The simulator gave part of that: at half speed, a floor for every frame costs 5 dB of the median. Then that coding,
or timers in idle holders, used up the slow ones: a profile showed them idle, and the sizes of their folders showed why.

**Cost.** On a busy machine a slowed holder is a little slower than it was. Holders without `--slowdown` or an injected fault never sleep there.

**Test.** `Throttle.WakingLateEarnsNoCredit`
