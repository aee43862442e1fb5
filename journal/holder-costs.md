# Where a slowed holder's time went

## The problem

The ray caster took under 3 ns a unit of effort on its own, but the 600-holder cluster got through one in 7 to 8 ns. A
profile of the whole machine under load found only half of the holders' time in drawing.

| what | cores, of about 18 | cause |
|---|---|---|
| the event loop | 5.5 | Each wake-up of one of 600 processes starts with cold caches, and costs about 100 µs. |
| page faults | 2 to 4, in the first 20 s | The brick caches grew by 12 GB. On this virtual machine a fresh page cost 2.6 to 14 µs, and far more under pressure. |

## Wake-ups

Turns grew from 20 to 50 ms, with one sleep each instead of two. Heartbeats went from 200 to 280 ms, and their sending is
not charged to the injected slowdown, as `--slowdown` is defined. Together with a faster ray caster, the fleet's measured speed
rose from 2.7 to 4.4 billion units a second. Longer turns would delay urgent work.

## The cache

| option | memory after 25 s | result |
|---|---|---|
| keep every brick that is read | 11–14 GB | Reads ran at 1–60 MB/s on slowed holders. |
| keep a small, fine brick at its tenth read; read level 3 of regions ahead (chosen) | 3.5 GB | Reading again from the system's cache into reused memory is about twenty times cheaper than a first touch. |

It is the ski-rental rule: rent until the rent paid is near the price. Bricks of 4 MB or more are kept at once.

Mapping the files would avoid the copy, but a page that the system drops and reads again would then be drawn unchecked. Huge
pages were five times dearer than small ones here (13 µs against 2.6 for each 4 KB).

## Wrong guesses

- That the injected round trip added a timer to each of a holder's sends. It is applied at the gateway's end alone.
- That caching could only help.

## A second look

A profile of 40 out of 100 slowed holders under load, with blocks of 32³, found about 73% of their time in drawing and packing, 15% in the kernel (over half of it
waking up, and waking the gateway), 5% in the C library and 2% in TLS. No other fixed cost reached 1.5%.

One was a plain mistake. GCC 12 compiles `std::ranges::copy` from const bytes to a loop over single bytes, and every packet went through that on both sides. It was 0.9% of a holder.

Turns of 20 ms instead of 50 brought the simulated first picture from 218 to 198 ms at the median, and from 448 to 431 at the 95th percentile, for 0.4 dB
(one seed). The simulator does not even charge for their wake-ups, so turns stay at 50 ms.

Straight after a load, a fast holder still has the freed memory of its batches. Among 100 holders the largest heap was 34 MB, against 15 at rest, and took about 4 s
to fall. It is now trimmed after half a second of quiet, and fell from 46 to 17 MB within a second. That shortens the peak, and does not lower it.
