# Movies had opaque fog, colours of an unseen view, or other data in silence

- **Found by.** A model testing the commands.
- **How it showed.** A transparent .mp4 was on black. A keyframed movie was saturated, and cut on the far side. A movie
  of saved frames did not warn that their dataset had been replaced.
- **Cause.** ffmpeg and Pillow drop alpha. The gateway chose the look before the first keyframe was applied. `resolve`
  did not compare a saved frame's `data`.
- **Fix.** All formats take their pictures from one function, which lays them over white. The look is chosen for the
  first keyframe and all timesteps passed. `resolve` warns as `render` does. A movie also stops if its colours' dataset
  is replaced midway.
- **Cost.** Each frame of an .mp4 is decoded once more. A movie makes up to three more small calls.
- **Test.** `tests/cluster/test_redrawing.py`, `python/tests/test_transparent_movies.py`.
