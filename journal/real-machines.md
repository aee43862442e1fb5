# Real machines, and what stood in for them

The plan was a rehearsal on about 40 machines, and then 600. Four requests for machines (48, 37, 19 and 10) were all turned
down for lack of any, so nothing here was learnt from real ones. [The figures](../docs/separate-machines.md) are from
a stand-in.

## The stand-in

| option | shows | hides |
|---|---|---|
| `dlvr up` with injected delay and cuts | The scheduler, at 600 holders. | TCP never sees the delay or a lost packet, a cut is always two-way, and a killed node keeps its page cache. |
| Namespaces with `netem` | Real TCP. | This kernel has no `netem`. |
| **Namespaces with a forwarder of our own, and ext4 images** (`bench/sites`) | Real TCP, one-way cuts, lost unsynced writes, and the manual's keys. | Separate processors, disks and clocks. One Python process carries every packet, so it must stay small. |

The kernel did not permit CUBIC in the namespaces, so only BBR was tried.

The first power cut left its holders unable to start. That was the stand-in: `ip netns exec` copies the mounts, so other
nodes kept the dead file system alive. `nsenter --net` does not.

## What it found

**A gateway is back before the catalog.** After a power cut everywhere, gateways listened at once, and the catalog took
seconds to choose its newest logs. Requests waited for it, and two frames came after 2354 and 2327 ms. The second was sent
after the catalog seemed to be back, so it may have had another cause.

| option | result |
|---|---|
| Refuse with a 503 after 140 ms. | Built first. The promise check failed it, rightly: a frame may be refused only for lack of time, with a limit that would do. It would also have kept users on a useless gateway. |
| **Hang up until the catalog has been read** (`f2a0390`). | Clients already leave a dead gateway. No frame was late in the one run since. |

**Grants needed clocks that agree.** This came from reading the code for the clock trial. A holder judged a grant's hour by its
own clock, so one that was over an hour ahead would refuse every load and every repair, while its frames looked well. Telling operators
to run NTP is weak for loaned machines. Pings now carry each gateway's clock, which never jumps, and a grant expires by that
(`689820a`).

**Sudden loss makes large frames late, and this is open.** With 1% loss, frames of 384² were all on time, and 12 of 1024² were
not. All 12 were planned before the loss began or just after. A term for a connection's retransmissions would have known nothing
yet. A wider margin on every distant frame would help, at a cost to every frame's quality. Measure that on a quiet machine first.

**The simulator is about twice too quick** against real TCP at 1024². It is not known how much of that is TCP's windows, the
forwarder, or the busy machine.

## A wrong guess

In simulation, 69% of frames have holes once users spread over 120 timesteps of 64 MB blocks. Slow disks seemed the cause, but ten
times faster ones leave 55%. Level 3 alone leaves 7%, with holders busy 17% of the time against 87%. That suggests that finer work
crowds out the floors, and admission refuses nothing meanwhile. [cold-disks.md](cold-disks.md) has the cause.

## Checking at full size

A run's pixels cost a core-hour, which is too long to hold 600 machines for. Fewer pixels bias the headline down, and separate seeds
change the traffic's favourites. So `dlvr bench --part` deals one plan's users among machines, and `--log` lets their results be joined.
