# Lists of long series, and large bodies, were in no account

**Found by** a model trying seven calls with 240 stalled clients each, of two users, for 12 s.

**How it showed.** A third user was served at once in each case. The gateway began with 50 to 100 MB.

| call | its peak, MB |
|---|---|
| Reading a block of 64 MB | 932 |
| Reading a box of 64 MB | 770 |
| Uploading a block, stalled after 1 kB | 71 |
| Filler | 102 |
| A projection | 88 |
| A body of 4 MiB without its last byte | 81 |
| The list of four datasets with 100,000 times each | 1,621 |

**Cause.** Each call copied all descriptions, and then waited for its user's thread. Only the finished answer was counted. Bodies were bounded only by the user's rate.

**Fix.** The copies, and bodies over 256 KiB, count with the user's unread answers. The last row then gave 728 MB.

**Cost.** Such calls are refused sooner.

**Test.** `test_stalled_lists.py`. None shows the bodies.
