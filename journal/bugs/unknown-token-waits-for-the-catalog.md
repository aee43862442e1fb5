# A frame with an unknown token is refused late while the catalog stalls (open in part)

**Found by** a developer, a model, who held the manual against the promise of a refusal within 200 ms.

**How it shows.** With all five members paused, the first such frame gets its 401 after 8 s, and later ones after 0.6 s. Frames with a known token are not held up.

**Cause.** Another gateway may just have made the token, so a gateway catches up, or finds the catalog down, before it denies one. See [the bug that this cured](denial-after-an-outage.md).

**Fix.** A revoked token waited too, though it can never be valid again. It is now refused from memory: `test_a_revoked_token_is_refused_without_asking_a_slow_catalog`.

If most members are silent for 130 ms, a frame with an unknown token gets a 503, `catalog_down`, whose message says to check the token. A 401 from memory could be false.

**Cost.** While the catalog is down, a mistyped token gets that 503 for a posted frame, where it got a late 401. So it can on a very busy machine, and two tests now ask again after it. Other calls still wait, and give the 401.

**What no design can do.** A 401 is true only after a read that began after the request, so it is late while reads are slow. A 503 whenever the read takes 130 ms was weighed: a healthy cluster whose members are far apart would then never give a frame its 401.

**Tests.** `test_slow_catalog.py::test_a_frame_with_an_unknown_token_is_refused_at_once_while_the_catalog_stalls`. `test_an_unknown_token_is_denied_at_once_while_the_catalog_is_slow` is expected to fail.
