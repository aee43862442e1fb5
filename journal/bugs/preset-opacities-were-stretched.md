# A preset's opacities were stretched over its colours' range

- **Found by.** A model testing the file readers.
- **How it showed.** With the preset's range kept, a ramp from 20 to 40 ran from 0 to 100. Colours a decade apart lost their low decades.
- **Cause.** Opacities were always laid from their first point to their last, and colours were sampled in 256 even steps.
- **Fix.** A kept range places both. Points that crowd into the first step are sampled by ratio, on a log scale.
- **Cost.** None.
- **Test.** `test_preset_ranges.py`. It was not compared with ParaView itself.
