# Downloads and pictures go on after a revocation

**Found by** a model testing keys and upgrades.

**How it showed.** A gateway that was cut off sent 27 MiB of voxels and a frame after `dlvr token revoke` had succeeded. A stream sent a picture that had waited for its slow reader.

**Cause.** Running calls asked only the gateway's memory of tokens, and not its lease. Pictures and lists asked nothing once they had begun.

**Fix.** One loop writes every HTTP answer, and confirms token and lease between its pieces. A stream confirms them before each picture, and every 100 ms while one leaves.

**Cost.** A download breaks off if the gateway's lease lapses for over 0.5 s. What the kernels' buffers hold still arrives.

**Test.** `test_unread_answers.py`.
