# The tests' `pause()` returned before the node had stopped

**Found by** a developer, a model, who read the cluster tests for races.

**Cause.** `pause()` sent SIGSTOP and returned. The kernel gives the signal to one thread, and if that one waits for the disk, all the others run on until it is back.
Tests then copied or emptied a folder that was still changing, or took a catalog member for silent that still answered. With every `fsync` stalling for up to 1.5 s,
23 of 120 paused nodes had not stopped 30 ms later, and one's folder had changed. The system is not at fault.

**Wrong guess.** That a preloaded library can slow the catalog's disk. etcd makes its own system calls, so the stalls came from a seccomp filter.

**Fix.** `pause()` waits until every thread has stopped: 0 of 120. `pause_together()` signals several nodes before it waits, so that a power cut still strikes all at once.

**Test.** Every test that pauses a node, or takes a snapshot of it.
