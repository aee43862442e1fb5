# After a plain picture, a busy one in the same colours was late

**Found by** the history tester, a model.

**How it showed.** On 6 Mbit/s, a step from a quiet timestep to a busy one, or a move in from far away, was admitted and came 0.6 s late.

**Cause.** A floor was expected to be at most twice as large as earlier ones of that dataset and transfer function. It was 16 times as large.

**Fix.** Only floors of the same timestep and content lower the guess, and it grows with the pixels that the visible blocks cover.

**Cost.** On a narrow link, the first frame of each timestep needed a limit for 1 byte a pixel. [A later fix](floor-size-guesses.md) lifts that for like timesteps.

**Test.** `APlainFloorSaysNothingOfAnotherTimestepOrOfACloserView`
