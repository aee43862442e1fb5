# Following spliced two histories

**Found by** a tester, a model.

**How it showed.** A restarted run wrote two plotfiles again. The old ones stayed, the new history was appended, and the command exited with 0.

**Cause.** Only the names of loaded outputs were remembered.

**Fix.** Their stamps are kept, and are looked at before each load and before the end. A changed output is compared with its timestep, and other values or another time stop the command.

**Test.** `test_following_stops_at_another_history`.
