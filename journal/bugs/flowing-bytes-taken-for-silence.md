# Clients give up on a gateway whose bytes are coming

**Found by** a model testing the clients.

**How it showed.** `dlvr read` failed after 120 s of a steady 8 Mbit/s. Python fetched 261 MB for 67, from several gateways at once.

**Cause.** The command's time limit covered the body. Python's probe queued behind the body, and so looked unanswered.

**Fix.** In both, bytes of the answer are a sign of life.

**Test.** `test_distant_clients.py`: the two tests that end in `answers_bytes_come`.
