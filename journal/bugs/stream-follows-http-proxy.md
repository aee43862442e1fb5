# Python's streams went through `http_proxy`, and its other calls did not

- **Found by.** A model that tried 0.2.0 from afar.
- **How it showed.** With that variable set, a stream took another route than `render`.
- **Cause.** The WebSocket library made the connection, and it follows the environment.
- **Fix.** The client connects as for any other call, and hands the library the socket.
- **Test.** `tests/cluster/test_python_client.py`: `test_a_stream_takes_the_route_of_other_calls`.
