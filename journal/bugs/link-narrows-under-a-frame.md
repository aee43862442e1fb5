# A link that narrows or stalls makes the frame on it late

**Found by** the audit of 0.2.0, a model's. **No gateway can prevent it.**

**How it shows.** Through a proxy that stalls for 2 s at a time, 4 of 18 final frames were up to 1 s late, and one notice behind them. The same run had none late on four steady links, of 2 Mbit/s and up.

**Why no design can.** Bytes that have been written to a connection cannot be taken back, and no notice can pass them: a WebSocket message cannot be interrupted by another.
Nothing foretells the stall, and it can last longer than any margin. Only the client's clock can tell, so the project's clients report `late` themselves.
