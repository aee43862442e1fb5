# A gateway that finds a rollback serves nobody until an operator comes

**Found by** a model checking the promises.

**How it showed.** After members had started from old images, running gateways hung up on everybody, and no recovery began.

**Cause.** Nothing that such a gateway has in memory can be trusted, and only a start reads all afresh and marks the loss.

**Fix.** Once its disk has the finding, the gateway begins its program anew in the same process. That needs no supervisor, and leaves no cache to forget. After a restore, which has another id, it still waits for the operator, who is at work then.

**Test.** `test_a_running_gateway_hides_no_rollback`, which no longer restarts it.
