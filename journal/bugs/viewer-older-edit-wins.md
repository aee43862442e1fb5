# An older edit replaced a newer one

**Found by** the viewer's tester, a model.

**How it showed.** A typed range undid a click on Reverse, and Reset undid an orbit.

**Cause.** A gateway's answer replaced the whole camera or style, and a later call dropped an earlier one.

**Fix.** Such edits wait for each other, and each keeps the settings that were changed after it. To replay the later edits was not chosen: a gesture's steps are relative, so the view would jump.

**Test.** `test_what_is_changed_while_a_gateway_chooses_stays`

**What failed.** The first fix dropped an edit when no gateway answered for 4 s, missed a click that set what was already set, and lost a colormap that was chosen just after a dataset. The frames' tester, a model,
found all three. An edit is now tried until a gateway answers, and assignments count: `test_an_edit_outlasts_an_outage_and_a_repeated_click_is_an_edit`.
