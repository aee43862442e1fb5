# Late floors all waited for the same last moment

**Found by** `dlvr simulate --random 500`, run by a developer, a model. Seven seeds failed, all with 1024² pictures on a gateway's link of 100 Mbit/s.

**How it showed.** Frames were up to 90 ms late, or a drag got no picture within its limit.

**Cause.** A late floor gets all the time that there may be, as if its PNG went before all others. Several that were due together each assumed that.

**Fix.** It passes only the slots of frames whose floors are whole. The fix for [overload](overload.md) had cured five of the seeds, and this cured 278 and 346.

**What failed.** To keep every slot cured them too, but gives up on a lone late floor early. To count only floors that were already late missed those that became so after the first one's slot had gone by.

**Cost.** On a narrow gateway link, a late floor among unfinished ones has less time, and so holes sooner.

**Test.** `FloorsThatAreLateTogetherAllLeaveInTime`
