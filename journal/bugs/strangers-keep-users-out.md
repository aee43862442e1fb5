# Idle connections without a token kept users out of a gateway

Found by the gateway's developer, a model, while following a lead about descriptors. 1,024 idle connections shut out everybody at that address,
which behind a proxy is every user. Four addresses filled the whole gateway.

**Cause.** At either limit the newest connection was turned away.

**Fix.** The oldest connection that has shown no token gives way (`gateway/api/anonymous_connections.h`). It costs nothing.

**Tests.** `strangers_test.cpp`, and `test_bad_calls.py::test_idle_connections_without_a_token_keep_no_user_out`.
