# Under overload, frames are late or have holes

**Found by** the outside checker, with 600 holders and 40 frames a second on one machine.

**How it showed.** Up to 2% of answers were late, and more had holes. 0.2.0 did better. [stability.md](../stability.md) has what had been tried before.

**Causes.** A line in the log for each picture, and one for the gateway's state twice a second, showed four.

1. Holders reported a mean wait of 0.1 to 0.3 s while floors took 1.4 to 1.8 s. A floor waits for the slowest of two hundred tasks, and no holder reports its own wait for a core. Admission believed the reports.
2. On a crowded fleet a frame left its floor out, and relied on backups in its last 0.4 s. A burst that came after it took that time.
3. A request that was read over 150 ms late could not be refused in time, so it was drawn. That made the loop lag more: gaps grew to 650 ms, with 27 frames under way.
4. Whenever frames met, a finer pass with small holes beat a whole floor, though nothing had failed.

**Fix.** A gateway measures how overdue its own floors are, which counts every wait. It first stops refining, and then refuses. Every frame has a floor. A lagging loop draws at most four
frames that it could not refuse, and refuses the rest late. Holes stay only if a fault made them.

A quarter of the fleet on eight cores of its own, with 640² pixels and 640³ voxels, at 40 frames a second for 12 to 15 s:

| | frames with holes | refused |
|---|---|---|
| before, two seeds | 24 of 573, 12 of 599 | 2%, 0% |
| overdue floors, and always a floor | 3 of 508, 4 of 537 | 13%, 11% |
| all of it, three runs | 1 of 547, 0 of 394, 0 of 463 | 7%, 15%, 1% |
| the same at 80 a second, three runs | 1 of 709, 0 of 514, 0 of 529 | 41%, 47%, 46% |

None of those runs had a late answer. The second row counted the second worst stream's floor, and the others the third worst's.

At full size, on a quiet machine, one fresh seed at 40 a second had no violation and no settled frame with a hole, and refused 11%.

**Wrong guesses.** That a larger margin on the reported backlog would do: at six times, a fifth of the frames still had holes. That 600 holders on cores which other
programs use too would show the same fault: there a gateway's loop is starved whatever it admits, and the first three runs said little.

**What the fix broke.** The tester of the frames' fixes, a model, paused one group of a nearly idle fleet, and 12 of 80 frames were refused: floors that waited for silent holders counted as
overdue. Now a task counts only by how overdue it was when its holder was last heard.

One run at 80 a second, on a busy machine, had 11 frames that ended nearly black after 0.5 s of their 2 s. Late floors had just been given slots on the gateway's link, one behind the other. We infer that the
link's measure fell for a moment, and did not confirm it. Those slots now take at most a quarter of a frame's time.

**Cost.** A frame on a crowded fleet pays for its floor: one run gave a headline of 35.4 dB, where an earlier build had 36.9 and 41.8 on other seeds. The two have not been timed in turn. Its first picture comes sooner: on the quarter of the fleet at the ordinary load, within 409 ms for nine in ten, against 1,789.

**Still open.** A gateway that gets no core for a picture that it has already taken is late. `KnownIssues.AnOverloadedGatewayComposesTooLate` is expected to fail.

**Tests.** `overload_test.cpp`, and `ALinkThatSeemsToCollapseDoesNotEndACrowdsFloorsAtTheirStart`.
