# One HTTP call with no token stopped a node, and headers in pieces had no limit

Found by the rights tester and by an outside tester, both models. `GET /healthz` with a chunked body and a trailer of 66 kB stopped a
gateway, and any node through its status port. A header sent in pieces reached 31 MB, and got a 200.

**Cause.** Beast 1.81 holds `header_limit` only against what it has not parsed yet, and not against trailers. For a long field it throws
`std::length_error` inside the read's completion, where no coroutine can catch it.

**Fix.** `CallReader` feeds Beast's parser itself, inside the coroutine, and counts what each part has taken. Chunk extensions, which are not
kept but could go on for ever, are counted too. Both servers use it. Any other exception from a connection's work is logged as a bug and
ends that connection (`hang_up_on_bug`). The cluster tests fail on that line as they do on a crash.

**Cost.** A body is parsed 16 KiB at a time, with no more copies or reads than before.

**Tests.** `call_reader_test.cpp`, `test_bad_calls.py::test_trailers_past_the_limit_stop_no_node`, and the `http` fuzzer, which reads each call
whole and in pieces. A `catch` around `http::async_read` would not have helped.
