# ParaView's presets, and keyframes

## Who reads a preset

The command, Python and the viewer all need it, and a reader in each would be three copies of two formats and five colour spaces. So the gateway reads the file, and answers with
an ordinary style. Requests and manifests need nothing new. The price is a call, pugixml, and 256 even colours, which blur a step by 1/255 of the range.
ParaView's own tables are not included.

VTK is the reference, on random presets: colours agree within 1 of 255 at the samples, and opacities within 0.005. Two guesses failed that test.

- With the angles of Moreland's paper, π/3 and −π/3, a channel was off by up to 255. VTK's results need 0.33π and −0.3π.
- Even samples between two opacities were off by 0.011 where the midpoint lies near one end. Each side of the midpoint now has its own.

XML files mostly have one opacity throughout, 0 or 1. Taken at their word they would draw nothing, or a solid box, so a constant one is ignored.

Of 59 variants of two files, in other encodings, line ends and spellings, 45 gave the same style and none another. The other 14 were refused: broken JSON, empty files,
text or nothing for a number, and misspelt names of spaces.

## Keyframes

Each keyframe is resolved by the gateway, and then every number that differs is interpolated, wherever it lies in the request. So a new key of a request moves with no new code.
A Catmull-Rom spline would overshoot, to a negative opacity or a drift during a pause, so the cubic is monotone. Zooms and logarithmic values change by equal factors.
