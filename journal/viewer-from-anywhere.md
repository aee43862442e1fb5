# The viewer from anywhere, and its slices

Figures are from headless Chromium with no GPU, on a 32-core machine with a load of about 80. They are for steering.

## A proxy that rewrites Host

A gateway turns away a browser whose `Origin` is neither its own `Host` nor another gateway. Behind such a proxy that
refused every POST and stream, and the viewer called it "late". Only the last option was built.

| option | verdict |
|---|---|
| Drop the check, since tokens are no cookies | It is a promise of the API. |
| A list of allowed origins in the gateway's settings | A user of JupyterHub cannot change those. |
| Trust `Sec-Fetch-Site: same-origin` | It is sent only to HTTPS and loopback, and is not to be relied on for WebSockets. |
| Trust `X-Forwarded-Host` | Chosen. A foreign page cannot send it. nginx needs one line for it, and the refusal names the header. |

## Set-up or outage?

A browser does not tell why a WebSocket failed. So after a failure the viewer makes a plain call. If that is answered after
two failures in a row, the stream is blocked. One is not enough, because a gateway may have come back in between. Until a
stream has opened once, silence is "Not connected" and never "Late".

## The size of a picture on a slow link

Shrinking only after a late or refused frame would make each user's first frame fail. Timing frames mixes drawing with
sending. So the viewer times `/v1/filler`, as the other clients do, and takes the best of up to three sizes, since a busy
browser can only seem slower than it is. Through a relay of 2 Mbit/s it measured 1.9. With a limit of 4 s it asked for
681 × 521 instead of 940 × 719, and had that at full detail in 0.85 s.

It allows at least a byte a pixel even for smooth pictures, because admission does so for a new look.

## Play

Each timestep's preview replaced the last one's final frame at once, and stayed until its own came. Dwelling on each final
frame would have slowed Play. Previews are now left out instead, which costs no time.

## Slices

A thin clip box would have needed no new code, but gives colours blended with opacity, and no values. So the browser
fetches voxels and colours them along the histogram's edges. The gateway alone still knows the scales, and the value under
the pointer costs no call at level 0.

From moving the plane to "Current", as the median and the worst of nine, on six holders:

| volume | idle | beside four users who draw without pause |
|---|---|---|
| 64³ | 50, 56 ms | 128, 185 ms |
| 512³ | 96, 161 ms | 279, 380 ms |

Under that load, four more slices took 197 to 394 ms after the gateway in use and a holder were killed.
