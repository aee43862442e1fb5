# One user's upload held up other users' reads

**Found by** the tester of the clients' record, a model.

**How it showed.** On a gateway's link of 100 Mbit/s, a read of 128 kB took 14 s beside uploads of 256³ blocks, and as long while an upload waited for a stalled catalog.

**Cause.** Reads and uploads shared one allowance of 4 s of the link. A large block took all of it until it was saved.

**Fix.** They cross the link in opposite directions, so each has its own allowance. No block counts for more than three quarters of one.

**Cost.** Reads and uploads together can have twice as many bytes on their way when a frame begins, though no more in either direction.

**A second cause.** One read still took 13 s while a block was being sent. Its request waited behind that block, since a connection's bulk lane keeps its order.
The requests for blocks and boxes now take the control lane, and only their answers the bulk lane.

**Tests.** `test_an_upload_that_waits_holds_up_no_read`, `test_a_large_upload_on_a_narrow_link_holds_up_no_read`
