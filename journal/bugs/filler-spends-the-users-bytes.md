# Measuring a link got the user's own frame refused

- **Found by.** The clients' tester, a model.
- **How it showed.** With a token other than the admin's, most calls of a loop of `dlvr render` got a 429, and so did threads that shared a Python client. After one refusal Python measured again, and was refused again.
- **Cause.** A measurement fetches 1.25 MB of filler, which counted against a burst of 2 MiB. The tests of both clients used the admin's token, which has no limits.
- **Fix.** Filler has a rate of its own. Past it only the filler is refused, and the client asks for its frame without stating a link.
- **Cost.** A user can take 8 MiB a second more of a gateway's link.
- **Test.** `test_render_command.py`: `test_measuring_a_link_does_not_get_a_users_frames_refused`, and `Quotas.FillerHasARateOfItsOwn`.
