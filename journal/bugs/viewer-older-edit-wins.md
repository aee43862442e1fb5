# An older edit replaced a newer one

**Found by** the viewer's tester, a model.

**How it showed.** A typed range undid a click on Reverse, and Reset undid an orbit.

**Cause.** A gateway's answer replaced the whole camera or style, and a later call dropped an earlier one.

**Fix.** Such edits wait for each other, and each keeps the settings that were changed after it. To replay the later edits was not chosen: a gesture's steps are relative, so the view would jump.

**Test.** `test_what_is_changed_while_a_gateway_chooses_stays`
