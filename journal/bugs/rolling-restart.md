# A frame was late after a few seconds of ten minutes in a rolling restart

- **Found by.** The clients' tester, a model.
- **How it showed.** Both clients gave up when the second gateway went, though the first was back. A proxy's 502 was
  final to `dlvr render`.
- **Cause.** Each gateway was asked once.
- **Fix.** One that has failed is asked again every 100 ms, while time remains. A 502, 503 or 504 that is not a
  gateway's counts as a failure.
- **Cost.** With every gateway dead, `late` comes at the limit, or after 10 s if none ever answered, and no longer at
  once.
- **Test.** `tests/cluster/test_passing_over.py`: `test_a_gateway_that_has_restarted_is_asked_again` and
  `test_a_proxy_whose_gateway_is_down_is_passed_over`.
