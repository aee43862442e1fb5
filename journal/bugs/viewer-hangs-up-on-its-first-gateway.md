# The viewer and the benchmark take a second gateway's refusal

**Found by** a developer, a model.

**How it showed.** About half of the refusals on 480 machines came from a second gateway, which had too little time left, while the first one's frame was on its way.

**Cause.** The viewer closed the stream of a gateway that seemed stalled. The benchmark kept it, but counted whichever ending came first.

**Fix.** Both follow Python's rule: the first gateway stays in the race, and a refusal for time or room waits up to 2 s for the others.

**Test.** `tests/web/feed.test.mjs` and `judge_test.cpp`.
