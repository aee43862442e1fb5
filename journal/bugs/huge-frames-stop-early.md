# Huge frames stopped drawing early, and called it a timeout

**Found by** the audit of 0.3.0, a model's.

**How it showed.** A frame of 4096² with a limit of 2 s had `timeout`s that ended at 1.3 s, and left soon after.

**Cause.** It kept 40 ms a megapixel for composing, which is a guess for the worst picture. Nothing used the time if its own picture was quicker.

**Fix.** A frame of 4 million pixels or more that would keep over 0.2 s makes a draft first, on any link. With that to fall back on, it keeps twice what its own drafts took.

**Cost.** One more PNG for such a frame, if it is still drawing by then. If the final picture takes far longer than the draft, the draft leaves in its place.

**Test.** `AHugeFrameThatIsQuicklyComposedDrawsUntilItsTimeIsUp`
