# A frame is refused after a failover at peak load

**Found by** the full run of the tests, in two of five.

**How it showed.** With one of three gateways paused, a client moved to another and was refused, with suggested limits of 17,690 and 25,631 ms. Its sketch usually takes 30 ms.

**Cause.** Holders draw only on cores that no other program wants, and ten timed tests shared all 32 cores. When a neighbour took them all for a second, as a starting browser or `dlvr synth` can, all six holders were starved at once. A build that logged each admission caught it beside compilers, in 1 of 16 runs: the holders reported 0.6 to 6.5M of effort a second in place of 50M, and urgent backlogs of 1.0 to 2.5 s. The sketch then needed 4.7 s of the 2.9 that were left, and the suggestion was 23,502 ms. Other sketches of that moment really took 1.0 to 1.2 s. The two full runs had no such log, so only their figures tie them to this cause.

**Fix.** The refusal is true to what the holders knew, and the test was wrong to take a second fault from its neighbours. Each worker of the timed tests now keeps to six cores of its own. The test's limits, workload and assertions are unchanged, and it has fewer cores than before.

**Cost.** The timed tests take twice as long.

**Wrong guesses.** 17,690 is six times the time that was left, which pointed to a frame that had reached its end with no picture, and so to the new receipts for orders. 25,631 fits no such sum. The next guess was one costly slice taken as a sample of the whole sketch, but that never gave over 16 ms. 138 repeats had passed because most had cores of their own, which is the cure.

**Test.** `test_every_client_has_a_picture_in_time[10-1536-pause]`.
