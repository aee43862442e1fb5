# Improving a view that is left alone

## The problem

A scientist looks at a picture for much longer than its limit of 2 s. The fleet may be idle all that time, and the only way to more detail was a button that doubled the limit.

| option | verdict |
|---|---|
| The gateway sends more frames after the final one | Not built. Nothing may follow a request's ending. |
| Ask once with `full_detail` | Not built. It ignores prices, so 400 open tabs would fill the gateways' links, and a large view would show nothing new for minutes. |
| Ask on the viewer's stream | Not built. A large PNG that has begun to leave cannot be taken back, and would delay the next drag. |
| POST with limits of 8, 32, 128, 512 and 600 s | Chosen. Hanging up cancels the work and the download. |

A limit over 5 s already puts a pass behind all interactive work, and makes it pay the price while the fleet is contended. So the scheduler needed no change.
Only the last step asks for `full_detail`, and only if load did not limit the step before.
Each step goes on from the [recent picture](shared-frames.md), so it orders no sketch, and nothing at all unless that would be clearly better.

A longer limit does not promise a better picture: load may have come. The viewer cannot judge error, so it takes a picture only if it is coarser in no block and has no fewer rays.

## What is left

If the gateway has no recent picture of the view, a step orders an urgent sketch that nobody sees. A gateway's link and loop know no priorities, so only their prices protect waiting frames there.
