# A good first picture from a name alone

A user who gets a black or a solid cube leaves. The gateway has only the blocks' summaries to choose from.

## Where the logic lives

Shorthand is expanded in the gateway (`src/look`), and the result goes through the same strict reader as a request in full.
Holders and the verifier know points alone. The viewer's state is the shorthand itself, and it reads its scales off the
histogram's edges, so it has no formula for a logarithm or an orbit.

An orbit shares no key with a camera in full. If `fov_deg` had a default, a camera with neither lens could not be the 400
that the API promises.

## The choices

They were judged by eye, by a model, on one sheet of 18 first pictures: our three synthetic kinds, and 15 arrays from or
modelled on public files (Enzo, PLUTO, Athena chemistry, a dark-matter halo, a hydrogen orbital, a FITS cube, sea
temperatures with fill values, noise and a binary ball). All 18 showed their structure.

| choice | why |
|---|---|
| Leave 0.05% of voxels off each end | The supernova's maximum is 743, and the range then ends at 13.8. The core would take almost two decades of colour. |
| Log if the top is over 30 times the larger quartile | It chose log for densities and tracers, and linear for velocities, temperatures and 8-bit data. |
| Ignore negative values under a thousandth of the top | Solvers leave them in positive fields. Athena's CO has a minimum of -9e-35 and a maximum of 2e-9. |
| Six decades at most | CO reaches down to 1e-45, and its one cloud would get a sliver of the colormap. |
| `unit_length` from the mean opacity over the histogram | The shape of the curve is fixed, and only its strength adapts. A constant field and a nearly empty one are both translucent. |

That last rule needs a floor, or a nearly empty volume turns its few bright voxels solid. The first floor was a fixed length,
a fortieth of the volume's depth. It suited the default curve, and left five thin layers on the supernova almost black,
since they cover a tenth of the range. The floor now scales with the style's mean opacity over its range.

## Left as it is

- The camera fits the whole box, not the part with something in it. The supernova and CO look small at first.
- Choices depend on the timestep. A movie must pin them with `/v1/resolve`, as the viewer does.
- 33 colours keep a colormap within 3.1 of 255 of Matplotlib's (plasma; the others within 1.8). Every point is sent to every
  holder that draws a frame, so we did not use all 256.
