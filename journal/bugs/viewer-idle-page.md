# An idle page stayed "Current" after its dataset or token had gone

**Found by** the viewer's tester, a model.

**How it showed.** A deleted or remade dataset gave no message, and a revoked token was later told as an outage.

**Cause.** The regular look at the list of datasets ignored both. If the very first look failed, the page never opened.

**Fix.** The state becomes "Deleted" or "Refused", with the cause. The first look is repeated like any other.

**Test.** `test_an_idle_page_tells_that_its_dataset_or_token_has_gone` and `test_a_page_opens_though_its_first_look_at_the_datasets_fails`
