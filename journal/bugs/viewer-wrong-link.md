# Copy link gave another view than the one on screen

**Found by** the viewer's tester, a model.

**How it showed.** After many quick edits, or after a link that failed.

**Cause.** It copied the address bar, and Chromium ignores a page that changes that over 200 times in 10 s. The tests' driver had turned that off.

**Fix.** The link is made from the picture on show. After a burst of 30 the address bar changes twice a second. The tests leave the throttle on.

**Test.** `test_links_are_of_the_view_on_screen_after_many_edits_and_after_a_failed_link`
