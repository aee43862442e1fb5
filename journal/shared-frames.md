# Shared frames

## The problem

Thirty users who followed one link were thirty frames. They met each other's work, paid the price of a busy fleet, and all got a poor picture
of a view that one of them could have had sharp.

Handing one PNG to all is not enough. Each has a deadline, a link, a stream with an order, and a manifest whose events must be true *counted from its own arrival*.

## Where it stands

| option | verdict |
|---|---|
| In front of the scheduler altogether, copying PNGs to sinks | Not built. Thirty PNGs would pass the gateway's link unscheduled, and refusing, superseding and ordering would be written twice. |
| Remember the results of equal tasks | Not built. Two plans for one view differ in their cuts, pieces and stripes. |
| Everyone draws a sketch, and only passes are shared | Not built. A sketch took 2 to 3 M of effort beside a pass's 100 M, so thirty nearly double the work. |
| Between the ranking and the admission | Chosen. A follower is an ordinary frame that orders nothing, and is given PNGs. |

## The wrong guess: that passes end without events

The first version left the work with the first user. A follower took a picture only if all its events had happened since it arrived. Otherwise, or if it had no
pass after 40% of its time, it drew for itself. Where full detail was in reach, that worked: 250 M of effort for one user, and 294 M for thirty.

On a fleet where a pass needs most of the limit, it failed (30 holders at a slowdown of 40 to 400, 768², six layers; two runs):

| | one user | thirty at once | thirty within 2 s |
|---|---|---|---|
| followers fall back on their own | 38.0, 38.5 dB | 24.7, 24.7 dB (the sketch) | 24.7, 24.7 dB |
| the pass is drawn for all | 38.5 dB | 38.5 dB | 38.5, 38.5 dB |

Two things went wrong. The followers' own passes filled the queues at 0.8 s, so the second tries of the shared pass were handed back, and every pass was lost.
And a lone frame's best picture often has one late piece in 200, whose timeout is true for nobody else.

So the work now moves to a stand-in client when a second user joins. Its holders have until the last follower's deadline, it takes a picture at each follower's,
and a piece in trouble is sent again for those who joined since its last try, at most every 0.3 s. That also made leaving harmless, and removed two hooks.

## How long a coarse picture is good for

An age limit is wrong both ways. A picture from a burst or a cold disk is stale a second later, and one that a limit of 60 s bought is better than any new one.
So a frame takes the recent picture as its own, plans what it would have drawn alone, and draws that only if it is clearly better.
The cost is that a poor picture's frame still waits for the load to pass, as it would alone: a POST gets it after 1.5 s and not at once.

## What it gains

`bench/same_view.py --slowdown 40:400 --seed 7`, with `--recent-mb` 0 and 128: 30 holders on four cores of a busy machine, 768², a limit of 2 s. One run of each.
A cell has the holders' effort, and the worst and the median picture.

| users | not shared | shared |
|---|---|---|
| one | 116 M, 38.5 dB | 109 M, 38.5 dB |
| thirty at once | 183 M, 7 refused, 25.6 dB | 47 M, 26.3 and 26.3 dB |
| thirty within 2 s | 320 M, 24.5 and 26.1 dB | 95 M, 38.5 and 38.5 dB |
| thirty within 10 s | 670 M, 24.7 and 29.5 dB | 107 M, 38.5 and 38.5 dB |

The 26.3 dB were not traced. An earlier run gave thirty at once 38.5 dB for 95 M. The low effort suggests a pass that was given up, as lone frames' first passes on this fleet were too.

## A crash under load

When a finer pass had ended while its sketch was composed, telling the scheduler of the sketch began the next picture, whose record was then wiped with the last one's. The gateway went on with freed memory.
At 100 frames a second all six gateways died, and at 40 one. No test had shown it, partly since nearly all cluster tests turn sharing off, so that a repeated view is drawn again.
