# The partial images' margin is kept by chance

**Open.** The code's own developers, all models, stated it as a limit. No frame has been seen to miss the margin for it.

**How it shows.** A picture that is made to suit the dither is packed 0.84 of a level off, against a share of 0.7. For other pictures the error is nearly normal, with a deviation of at most 0.133.

**Why this code cannot be certain.** A pixel's error is the sum of 128 rounded frequencies' errors, about 9 half steps at the worst where 0.58 is typical. And steps shrink only with the root of a layer's alpha,
so the worst sum over N faint layers grows with the root of N. A ray can cross hundreds. No length of step is certain for every N, and one for 100 layers would be over 25 times shorter, which is 4 to 5 more bits for each coefficient.

**Why a check cannot mend it.** A holder could unpack its own layer and pack it again if it is far off, which would cure the picture above. But the layers of one ray are packed on different machines, and only their sum breaks the margin.
The gateway has that sum without the true values. Sending each layer's error along would take the bits that the rounding saved.

**Why no other code replaced it.** A certain bound needs steps that shrink with alpha itself, pixel by pixel. Such a code was built and measured ([A code that checks its own error](../partial-images.md#a-code-that-checks-its-own-error)):
it packs six times as slowly, and blends up to twice as slowly. Plain numbers of that precision take about 46 bits a pixel, against 3 to 32 now. Either would bring late or refused frames on narrow links every day,
to remove one level of error in about one channel in 10¹³. The [tiles](../error-budget.md#the-bits-that-tiles-leave-out) leave out bits under a bound of chance too, so holders would also have to read every bit, which is about twice as much.
So certainty is possible, and was judged the worse bug. No other code was built since.

**Test.** `CodecKnownIssue.APictureMadeToSuitTheDitherKeepsTheShare` is expected to fail.
