# Failing over at peak traffic

## The problem

Clients already moved on from a dead or silent gateway, but that had been tested only early in a frame, on an idle cluster.

`bench/clients/failover.py` has four gateways and twelve slowed holders on four cores of a busy machine. Others ask for four frames a second. Fifteen users of one gateway
(Python's POST, its stream, and the command) have requests of five ages, with a limit of 2 s, when it fails. Each cell is the final frames in time, out of 9, over three rounds.
Some old requests have ended before the fault.

| age of the request | 0.1 s | 0.5 s | 0.9 s | 1.3 s | 1.5 s | the others, of 60 |
|---|---|---|---|---|---|---|
| frozen, before | 9 | 9 | 9 | 1 | 4 | 60 |
| frozen, after | 9 | 9 | 9 | 9 | 9 | 60 |
| killed, before | 9 | 9 | 9 | 8 | 8 | 60 |
| killed, after | 9 | 9 | 8 | 8 | 7 | 60 |

## What changed

**Patience follows the time that is left.** A fifth of the limit took 0.4 to 0.6 s to notice a freeze, also when only 0.7 s remained. It is now a fifth of what remains, and at
least 0.1 s beyond the round trips (0.2 s in the viewer, which hangs up on a gateway that it leaves). Python and the command keep the first gateway in the race, so a false alarm costs one more frame.

**The next gateway is chosen at random.** All users took the next in the list, which after a kill ordered 1.7 to 2.3 times the work of the other two.

## What did not

After a kill, a few requests are refused: fifteen sketches reach a saturated fleet at once, with little time left. Spreading them did not help, since the gateways share the holders.
A gateway that fails in a frame's last few tenths of a second still costs that frame. A stream has had its preview by then.

My first run used cheaper views, and nothing failed: the frames had ended before the fault.

## A black frame after a sudden slowdown

`test_failover_at_peak.py` slows every holder sixty times just before its frames come. Sketches that were forecast at 15 ms then take up to 2.3 s on a quiet machine. On a full one, one had not come after 4 s, and its frame was black.
That is the known breach of holders that slow down at admission, so the test allows for that failure alone. Giving the holders half a core from the start was no cure: a sketch still took 3.98 s.
Why it takes far more than sixty times its forecast is not known.

## A needless refusal after failover

With holders slowed tenfold at once, the viewer's request was refused by its second gateway in 2 runs of 20. Admission added the delay of all overdue tasks, up to 1.8 s, to a sketch of 0.02 s that would have passed them.
Finer work's delay now counts for a third of the frame's time at most, and 96 runs of 96 passed.

Slowed sixtyfold, holders still take 2 to 4 s for sketches that are forecast at 0.4, probably since taking and declining the finer passes' orders uses up their processors. Those frames can be black, and that case of the test is an expected failure.

## A second gateway's refusal

On separate machines, about half of the refusals were a second gateway's. The first had seemed silent while its PNG was held up, and the second had too little time.
`d1ba95ee` made `dlvr bench` count the first gateway's frame if that came in time, as Python and the command do. It was reverted, because it flattered: the viewer hangs up on a gateway that it leaves, and so shows the refusal.
The cure is for the viewer to keep both gateways in the race. That was not built.
