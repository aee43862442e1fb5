# From far away, or on a full link, the viewer hung up on healthy gateways

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** Over HTTPS at 150 ms, a failover left each gateway after 600 ms. On 10 Mbit/s with a long queue,
  views were "Late" with no fault at all.
- **Cause.** A check of health had 400 ms. On a new connection it needs three round trips, and it queues behind the
  picture.
- **Fix.** It gets three round trips more, going by the quickest of the last five calls. A silent gateway is left only
  once another has answered, or after 4 s more.
- **Cost.** A stalled gateway is left three round trips later.
- **Test.** `tests/cluster/test_viewer_truth.py`: `test_a_distant_gateway_is_not_taken_for_stalled` and
  `test_a_gateway_is_not_left_while_no_other_can_be_heard_either`.
- **What failed.** The round trips alone were not enough, since they are measured on an idle link.
