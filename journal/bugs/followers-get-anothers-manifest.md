# A shared picture came with another request's deadline and cause

**Found by** a model checking the promises, which saw 129 `timeout`s up to 90 ms early in two runs. A model reading the code found the second.

**Causes.** A leader takes a picture at each follower's deadline, and offers it to all. A later follower took it if twice its *estimated* delivery covered the difference, which leaves nothing for an estimate that is too high.
And a kept picture's `limited_by` was part of the text that all its requests share, so it could blame a load or a link of ten minutes before.

**Fix.** A follower takes a picture with open timeouts only from its own deadline on, or when the time really spent on composing covers the difference. `limited_by` is written as the PNG leaves, from the receiving frame's own plan if it has made one.

**Cost.** A crowd's leader may compose one or two more pictures.

**Limit.** A frame's own deadline still rests on the measure of its link. If that is over twice too low, its timeouts end early, shared or not.

**Tests.** `ALinkThatSeemsNarrowDoesNotEndAFollowersTimeAtAnothersDeadline`, `ARecentPictureSaysWhatLimitsTheRequestThatGetsIt`
