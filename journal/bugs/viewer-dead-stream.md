# The viewer never recovered from a stream that had died in silence

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** After a firewall forgot the WebSocket, every view was "Late" until the page was loaded again, with
  all gateways well.
- **Cause.** The gateway was checked on another connection, and the silent one was kept.
- **Fix.** A socket that has brought nothing for a whole limit is replaced at the next request.
- **Cost.** The first request is still late, since a page cannot ping.
- **Test.** `tests/cluster/test_viewer_truth.py`: `test_a_stream_that_has_died_in_silence_is_replaced`.
