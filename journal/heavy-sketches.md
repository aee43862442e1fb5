# Why did a lone user's surfaces have holes?

The check of the promises found frames with holes and no fault, mostly surfaces with `every_ray`. Their sketch has every ray, so it takes a quarter of the frame's time or more.

Our first guess was that surfaces cost more than their forecast. They took 0.4 to 1.8 times it, which is no worse than volumes, and admission allows twice the sketch's own work.
The logs showed another cause. For a POST on a wide link, the finer pass began 6 ms after the sketch. Holders put it second, but its loans took their time at once.
When it fell behind, its backups became urgent, and they were the very tasks that the sketch was still waiting for. Both passes then ended with holes.

[The floor had this fault too](admission.md), and the cure was lost when the sketch replaced it. Now the next pass waits for any sketch that needs over a sixteenth of the frame's time from the whole fleet.

Twelve holders, slowed 6 to 30 times, drew 125 random views of surfaces for each seed, with every ray, up to 640 × 480 pixels and limits of 300 to 700 ms. The two builds ran at the same time, on a busy machine.

| | seed | whole | refused | with holes |
|---|---|---|---|---|
| The next pass begins at once | 1, 2 | 69, 60 | 46, 58 | 10, 7 |
| **It waits** (`0df5c553`) | 1, 2 | 90, 71 | 35, 54 | 0, 0 |

Seed 1 was also used to find the cause. The rule does nothing for holders that slow down after admission, since their sketch seemed light.
Barring the finer pass from urgent backups would cover that, but those backups save a frame whose sketch is stuck on a straggler. It was not tried.

The main job's sketches are far lighter. On a machine of its own without AVX-512, seeds 53000 to 53002 had 34.9, 38.6 and 39.3 dB before (`fa333029`), and 39.9, 37.2 and 38.4 after (`d95fe271`).
