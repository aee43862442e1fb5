# A stalled gateway's tasks stopped a holder's reading for other gateways

**Found by** the tester of frames and their history, a model.

**How it showed.** A gateway was paused during a full-detail frame of 4000². A 500² one on another gateway then took 22 s on an idle fleet, and not 1 s.

**Cause.** Its tasks had been read and could not be drawn, since their results did not leave. They filled the allowance for reading ahead, and counted as backlog.

**Fix.** Once nothing has moved to a requester for 500 ms and its room is full, its tasks are parked: not read, not forecast and not reported. However much they keep, one other task is read at a time.

**Cost.** Until they end, reading may run only one task ahead of the drawing.

**Test.** `AStalledRequestersWorkNeitherStopsTheReadingNorCountsAsBacklog`
