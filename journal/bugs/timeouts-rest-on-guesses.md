# Two kinds of `timeout` rested on what the gateway could not know

**Found by** models testing the frames' events. Both were left by [earlier fixes](timeouts-of-work-that-never-came.md).

| how it showed | cause | fix |
|---|---|---|
| A `timeout` ended early if the client's link was over twice as wide as measured or stated. | The time that the delivery would take came from that measure. A client that once read slowly makes it too low, with no bound. | Only time that has passed, and the kernel's round trip, can make such an event true. A frame draws on until then if its PNG still fits. Before then, a piece that was once handed back is excused by that alone. |
| A holder that was paused or cut off got a `timeout` for an order that it had never read. | A sketch named every order that had left, since its holes would otherwise have had no event. | A `timeout` always needs a receipt. A holder that has sent nothing for 0.5 s, while the gateway ran and its link had room, gets a `failure`. |

A frame of about 0.5 s or less can end before that silence has passed. So holders confirm its sketch within 40 ms, and it is refused in time if a piece has no receipt.

**Not taken.** To send the PNG no faster than measured would make the event true, and the frame no better. TCP's acknowledgement is no receipt, since a proxy gives it too.

**Cost.** Where the PNG needs over about 130 ms, a finer pass is dropped if its only excuse is work that is still out. A sketch with such holes is then refused at its end, where it came with them.
A slow holder sends one more heartbeat for each short frame.

The main job was run in turn with 0.4.0 and with 28458199, on 32 cores without AVX-512. That commit has all fixes up to this one, the [shared rays](rays-a-hair-from-a-face.md) included, but not the [check of steep blocks](diagonal-view-of-slats.md).

| seed | worst 5%, dB | holders' cores |
|---|---|---|
| 63417 | 36.0, then 39.2 | 10.4, then 11.1 |
| 63418 | 37.4, then 36.1 | 11.8, then 12.3 |
| 63419 | 43.2, then 36.9 | 11.3, then 13.1 |

No run had a refusal, a hole or a violation. The last waited longest for its host's processors. So much scatter neither shows a loss of quality nor rules one out, but the holders work more on every seed.

**Tests.** `TrueEvents`, `Sharers.ALinkThatSeemsNarrowDoesNotEndAFollowersTimeAtAnothersDeadline`, `test_holders_that_are_cut_off_get_no_timeouts_for_orders_on_their_way`
