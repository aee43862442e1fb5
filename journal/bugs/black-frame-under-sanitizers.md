# A black frame and late answers under the sanitizers

Both come from the sanitizers' slowness. Neither needed a fix.

**Found by** runs of the cluster tests under the sanitizers, for 0.2.0. They were traced on three cores that ran several such clusters at once.

## The black frame

`test_an_old_frame_never_replaces_a_new_one` slows every holder a hundredfold, sends five frames with a limit of 5 s, and ends the slowdown with six commands.
It failed again under AddressSanitizer, where each command took over half a second of CPU to start. With the slowdown left on:

| build | runs | the last frame |
|---|---|---|
| release | 3 | Whole, within 0.7 s |
| AddressSanitizer | 4 | Refused in one. In the others it had holes or was black, with `timeout` events at level 3. |

So the holders could not draw even level 3 in time, and the manifest said so. That is the known issue of holders that slow down just after admission.

## The late answers

In two of those runs the gateway's threads were watched through `/proc` over the frame's last half second. Its loop ran for 46 and 24 ms, and waited for a core for 187 and 311 ms.
Its other threads waited 4 to 29 times as long as they ran. Those frames came within 5.02 s. One in an unwatched run came after 5.9 s, and refusals in other tests came after 225 to 491 ms.
They are put down to the same waits, which is the known issue of a gateway that is kept from the processor. No late answer was itself watched.

## Refusals

Tests that need a costly frame to be admitted fail too. On those cores a holder measured its speed at 1/150 of the release build's under AddressSanitizer, and at 1/500 under ThreadSanitizer.

One failure was no slowness, but [a race](late-roll-call.md).
