# A short frame was refused only at its end when distant holders stalled

**Found by** a model testing [the fix for untrue timeouts](timeouts-rest-on-guesses.md), which caused it.

**How it showed.** With all holders 80 ms away and paused, limits of 300 to 450 ms got a 503 after 420 to 520 ms.

**Cause.** A receipt was missed only after the round trip and 80 ms, which is past the last moment for a refusal, about 145 ms. The frame then ended before a silence of 0.5 s could excuse its holes.

**Fix.** The gap is narrowed from both sides. A distant holder's receipt is missed 10 ms after it is due. And once it is 220 ms overdue, the slack that a heartbeat gets, a silence of 320 ms is a `failure`.
That is still longer than the gap between heartbeats, so a holder whose orders are merely held up is not blamed.

| round trip | limits refused late, of 150 to 450 ms |
|---|---|
| 80 and 120 ms | none |
| 160 ms | 200 to 300 |
| 250 ms | 200 to 350 |

**What is left.** From so far away no word can come while a refusal is allowed, and such a frame ends too soon to tell a stall from a hiccup. To refuse all such frames would refuse those that healthy holders draw.

**Cost.** A short frame whose sketch is overdue is refused if all receipts for a piece, from about 80 ms away, are 10 ms late.

**Tests.** `TrueEvents.ItIsRefusedForDistantHoldersOnlyIfTheirReceiptsCouldHaveCome`, `OrderReceipts.SilenceTellsSoonerOnlyWhileAHurriedOrdersReceiptIsLongOverdue`, and for what is left `KnownIssues.AFrameThatEndsBeforeDistantHoldersSilenceTellsIsRefusedLate`

A model testing this fix saw late refusals at limits of up to 380 ms, with holders 160 ms away. Limits of 400 ms and more held.
