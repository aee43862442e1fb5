# A slice that failed in an outage could not be tried again

- **Found by.** The clients' tester, a model.
- **How it showed.** It stayed "Refused", with only "Dismiss".
- **Cause.** The histogram's failure replaced the slice's banner.
- **Fix.** That banner keeps "Try again" while the slice has failed.
- **Test.** `test_viewer_slices.py`: `test_a_slice_that_failed_in_an_outage_can_be_tried_again`.
