# A lost region made a hole, and three sound holders were blamed

**Found by** the history tester, a model.

**How it showed.** With region files deleted under running holders, three of four frames lacked a block whose three copies were sound.

**Cause.** A holder that answered "absent" was left out for that piece, whichever copy it had been asked to draw from.

**Fix.** Only that copy is left out, so the holder is asked again for another region or for its own block. A lost region is no `failure`.

**Cost.** None known.

**Test.** `AHolderThatHasLostARegionStillDrawsItsOwnBlocks`
