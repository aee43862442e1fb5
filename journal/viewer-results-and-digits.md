# What is a number on the page of, and how many digits does it need?

## The problem

Three wrong answers were found by using the viewer.

- A projection stayed on show after the browser's Back button had opened another field, and after one of its inputs was deleted and loaded again. Measure had its own check for this, and the projection had none.
- A field of 1e6 to 1e6 + 0.44 read "1e6" everywhere, because values had seven digits. A float32 needs up to nine.
- With nine of twelve holders frozen, a coarse picture was a green "Current", and the time limit was blamed.

## Results

`source.js` says when two results are of the same data: the timestep, and each input's id, name, place and units. The slice, the panel's histogram and both reductions use it.
`Reduction` owns a result's request, pins its inputs' ids, and drops it when the view or a source changes. Measure and From here only say what they take from the view.
Copying Measure's check into the projection would have been shorter, but the next result would have lacked it again.

I thought that the slice's probe was of the same kind, since it kept the last slice of another dataset. A test of that passed on the old code: the probe is hidden until the new slice comes.

## Digits

| option | what became of it |
|---|---|
| Nine digits everywhere | It shows 0.1 as 0.100000001, and is too few for the mean of a nearly constant field. |
| Digits by the field's range | One empty corner makes the range wide, and the rest reads alike again. |
| **A stored value gets the fewest digits that give the same float32. A computed one gets enough for a thousandth of the spread, and 7 to 15.** | Chosen. The spread is the standard deviation, or the distance between a projection's quartiles. |

Only a screenshot showed that the Range field cut `1.00000044e6` to `1.0000004`, which is another number. A long field now takes a line of its own, and a long label at the end of a colour bar moves inwards.

## Frozen holders

My first guess was that the gateway's rule was only too strict: it counted a holder after 2 s of silence, and only once half of the visible copies were lost. It now counts silent holders, from a tenth of the copies on.
A stricter share would keep a fleet of loaned machines degraded for ever, since some are always asleep. The tenth is a judgement, and was not measured.

That was not enough. Twelve holders were slowed 100 times, 2, 4 or 9 of them were frozen, and a frame was asked for at once, with a limit of 0.3 to 1 s:

| gateway | coarse frames that blamed the limit or the load |
|---|---|
| Counts silent holders | 6 of 10 |
| Also names the cause when the PNG leaves, and counts one missed heartbeat while others are heard | 1 of 9 |

Each row is one run on crowded cores. The cause had been fixed when the sketch was composed, long before any silence could tell.
The frame that is left ended 0.33 s after the freeze. Heartbeats are 0.28 s apart, so its twin is a healthy holder with a hiccup. Blaming a receipt that is 0.12 s late would catch it, but would also call every lost packet a failure, so that was not built.
The page covers the rest: once the cluster's status shows a tenth of the copies down, a coarse picture becomes degraded, and is drawn again when they return.
