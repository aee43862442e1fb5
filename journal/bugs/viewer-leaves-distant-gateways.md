# From far away, the viewer hung up on healthy gateways

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** Over HTTPS at 150 ms, a failover left each gateway after 600 ms, and ended "Refused" or "Late".
- **Cause.** A check of health had 400 ms, and on a new connection it needs three round trips.
- **Fix.** It gets three round trips more, going by the quickest of the last five calls. A socket that opens is a sign
  of life too.
- **Cost.** A stalled gateway is left that much later.
- **Test.** `tests/cluster/test_viewer_truth.py`: `test_a_distant_gateway_is_not_taken_for_stalled`.
