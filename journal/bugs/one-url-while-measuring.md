# One URL was not enough if its gateway failed while the link was measured

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** From 150 ms away that takes 2 s, and both clients were then late, with two gateways well.
- **Cause.** They asked for the other gateways only with the frame.
- **Fix.** They ask as the measuring begins. Only the call that failed comes off the limit.
- **Cost.** One more round trip for `dlvr render` with one URL.
- **Test.** `tests/cluster/test_passing_over.py`: `test_one_url_is_enough_while_the_link_is_measured`.
