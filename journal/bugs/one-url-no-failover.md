# One URL was not enough for a loader, or for Python before its first frame

- **Found by.** The clients' tester, a model.
- **How it showed.** `dlvr ingest` dialled its dead gateway for 10 s, and failed.
- **Cause.** Only a frame's race asked for the list of gateways.
- **Fix.** The loaders, box reads and every Python call ask once.
- **Cost.** One more call for each client.
- **Test.** `tests/cluster/test_passing_over.py`: `test_ingest_needs_only_one_url`;
  `tests/cluster/test_python_failover.py`: `test_one_url_is_enough_after_any_call`.
