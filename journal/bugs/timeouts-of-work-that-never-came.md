# Events named work that a holder never got, or voxels that it never had

**Found by** a model checking the promises, for the first row, and a model reading the code, for the others.

| how it showed | cause | fix |
|---|---|---|
| Under an owner's limit of 2 Mbit/s, orders reached a holder 2 s late, after the `timeout` that named them. | An order counted as sent once it was planned, though it might wait for a dial, for its turn on the gateway's link, or on the holder's. | Heartbeats and reports count the orders that the holder has taken. Work that has not left, or that its holder still lacked when it last spoke, is no event. |
| A failed loan was a `timeout` of a holder that had never had the block. | It is handed back like any late task. | A borrower is named only if it has drawn some of the task, or has announced tiles of all its blocks. |
| A healthy holder's result could be lost. | Unsent results were tagged `frame·2²⁴ + task`, and a pass takes 2²² tasks. So cancelling a fifth pass took back the next frame's first. | The task has 32 bits of the tag. |

**Wrong guesses.** That an order is overdue only from when it is written, and that heartbeats always come. On 0.4 Mbit/s none came for 6 s, while other bytes did. Now any bytes make a receipt overdue.

**Not taken.** To acknowledge every order at once would add a message to each. It would tell no more of a holder that says nothing: such work has left for it, and stays a `timeout` until the holder counts as failed.

**Cost.** About five bytes in each heartbeat and report. A pass whose only excuse would have been such an event is dropped for the one before it. A frame with no other picture is then refused at its end, as one with [hopeless work](black-after-a-missed-refusal.md) is.

**Tests.** `TrueEvents`, `OrderReceipts`, `AnswerTags`, `test_no_timeout_names_orders_that_a_narrow_link_has_held_up`

## Silent holders

An order that had left for a holder that then said nothing was still a `timeout`. Both cures were tried in the simulator, with any later word of the holder for a receipt.

| a receipt is needed by | random scenarios that fail, of 400 | outcome |
|---|---|---|
| no pass | 0 | |
| every pass | 13, seen as late refusals | Dropped. With all of a block's holders stalled, a short frame has a hole, no event for it, and no time left to be refused. |
| all but the sketch | 0 | Kept. Three runs of 100 holders had the same worst 5% as without it. |

**Cost.** A finer pass is dropped if a block of it is coarse only for orders without a receipt. A busy holder's receipt can take 0.4 s.

Frames with holes, and early timeouts, were [fixed later](timeouts-rest-on-guesses.md).

**Test.** `TrueEvents.AWholeFrameNamesOnlyOrdersThatWereConfirmed`
