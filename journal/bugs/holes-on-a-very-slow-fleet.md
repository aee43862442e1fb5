# On a very slow fleet with no regions, one admitted frame in seven had holes

**Found by** a developer, a model. **Open.**

**How it showed.** 150 holders slowed 30 to 300 times, with `region_copies=0,0,0`, were asked for twice what they could draw. Over half of the frames were refused, and 24 of the other 163 had holes, with no fault.
At the main benchmark's slowdowns, 12 to 120, none of 461 had any, up to three times the ordinary load.

**Cause.** Floors took up to three times their forecast. Such holders spend 70% as much on messages as on drawing, and count at most 25%. The trials of frames that are then refused add to those messages.
Too few floors are under way at once for the rule on [overdue floors](overload.md) to act.

**Tried.** Single runs of 30 to 36 s on a busy machine. About five frames of each run's first 3 s have holes whatever is done.

| rule | frames with holes | needless refusals |
|---|---|---|
| as it is | 24 of 163 | |
| the verdict allows for how far recent floors overran | 17 of 94 | |
| and doubtful floors then get no trial | 5 of 162, 14 of 96, 9 of 112, 9 of 104 | On a tight fleet with regions and no holes, 14.7% and 11.7% against 4.7% and 8.1% |
| the same, learning only from floors that had holes | 13 of 97, 11 of 110 | 10.8% against 4.7% |
| no trial for doubtful floors while any backlog stands | 22 of 130 | |
| holders count messages up to 100% | 20 of 131, 15 of 136 | |
| that, with the third row's rules | 6 of 118, 4 of 114 | |

None ends the holes, and the rules that thin them refuse many frames that would have come whole on a fleet that users are likelier to have. All were left out.

**Test.** `KnownIssues.HoldersThatAreAlwaysSlowerThanTheyReportGetEverySketchAdmitted` is expected to fail.
