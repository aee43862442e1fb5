# A bad WebSocket handshake was refused in plain text

Found by the rights tester, a model. A missing key got a 400 in plain text, and another version a 426.

**Cause.** Beast writes those answers itself. **Fix.** The response's decorator turns any but a 101 into a JSON 400, so Beast's checks are
not repeated here. It costs nothing.

**Test.** `test_bad_calls.py::test_a_bad_websocket_handshake_is_refused_in_json`.
