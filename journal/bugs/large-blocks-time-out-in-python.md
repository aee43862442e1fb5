# Python's upload of large blocks timed out on a steady slow link

- **Found by.** The clients' tester, a model.
- **How it showed.** At 5 Mbit/s over plain HTTP, blocks of 128³ raised `Unreachable` after 159 s, with one of twelve saved.
- **Cause.** A socket's timeout holds for the whole of one `sendall`, and four calls shared the link.
- **Fix.** A large body goes in slices, so only a silence times out.
- **Test.** `test_python_failover.py`: `test_a_body_that_keeps_moving_does_not_time_out`.
