# Another page of a proxy's host could open the viewer and read its token

**Found by** a model reading the manual, which admitted it.

**How it showed.** A page that opened the viewer with `window.open` could read the field into which the token is pasted.

**Cause.** Pages under different paths of one host have one origin.

**Fix.** The viewer is sent with `Cross-Origin-Opener-Policy: noopener-allow-popups`, which cuts even an opener of the same origin off. Browsers that do not know the value ignore it, and [other ways remain](../hostile-parts.md).

**Cost.** None.

**Test.** `test_viewer_opener.py`.
