# A frame with an unknown token is refused late while the catalog stalls (open)

**Found by** a developer, a model, who held the manual against the promise of a refusal within 200 ms.

**How it shows.** With all five members paused, the first such frame gets its 401 after 8 s, and later ones after 0.6 s. Frames with a known token are not held up.

**Cause.** Another gateway may just have made the token, so a gateway catches up, or finds the catalog down, before it denies one. See [the bug that this cured](denial-after-an-outage.md).

**Fixed in part.** A revoked token waited too, though it can never be valid again. It is now refused from memory: `test_a_revoked_token_is_refused_without_asking_a_slow_catalog`.

**Not built.** A 401 from memory can be false. A 503 after 130 ms would be true and in time, but a mistyped token would then look like overload whenever the catalog is slow or down.

**Test.** `test_slow_catalog.py::test_a_frame_with_an_unknown_token_is_refused_at_once_while_the_catalog_stalls`, expected to fail.
