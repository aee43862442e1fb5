# A preview made another user's final picture late

**Found by** the simulator, in a model's run of `dlvr simulate --random 1 --seed 115`.

**How it showed.** On a gateway's link of 100 Mbit/s, the last of seven final pictures in a row came 6 ms late.

**Cause.** A late floor had gone first, which it may, and had taken most of the others' margin. Each PNG then took a little longer than its forecast. A preview left 15 ms before the link was thought clear,
and shared it with the end of the last picture. Changes to the scheduler only brought these together.

**Fix.** After a final picture with under half of its margin, only final pictures whose own slot has come leave until it is due.

**Cost.** Other PNGs then wait up to 65 ms longer, or more while the loop lags.

**Test.** `NoPreviewSharesTheLinkWithAFinalPictureThatHasLostItsMargin`
