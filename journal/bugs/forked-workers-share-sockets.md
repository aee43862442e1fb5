# Forked workers shared the Python client's sockets

- **Found by.** The clients' tester, a model.
- **How it showed.** Workers of a `multiprocessing.Pool` got each other's frames, and their uploads were saved mixed,
  with no error.
- **Cause.** Idle connections, streams and locks were inherited with no regard to the process. Nothing held an answer
  against its request, or a body against what was read.
- **Fix.** `forking.py` has every object that holds sockets or locks start afresh in a child. A frame's dataset,
  timestep and size are checked against the request. Each box goes with its CRC-32, which the gateway checks, and
  `upload` checks that its timesteps are ready.
- **Cost.** One CRC-32 of each box at each end.
- **Test.** `tests/cluster/test_unmixed.py`: `test_forked_workers_share_no_connection` and
  `test_a_body_that_differs_from_its_checksum_is_not_saved`; `tests/cluster/test_passing_over.py`:
  `test_python_never_gives_the_frame_of_another_request`.
