# Hanging up could send a token outside TLS

**Found by** a model testing the clients, by reading.

**How it showed.** It was not seen on the wire. The window is a few bytecodes wide.

**Cause.** Python's `SSLSocket.shutdown` forgets its TLS before it shuts the socket, and a send from another thread then goes out bare.

**Fix.** The socket is shut beneath its TLS.

**Test.** `test_hanging_up_never_leaves_a_socket_without_its_tls`.
