# On a narrow link a gateway never loaded a timestep's summaries

**Found by** the storage tester and the outside tester, both models.

**How it showed.** A gateway on 15 Mbit/s, or on 100 Mbit/s with six timesteps wanted at once, refused a ready timestep for good, with no fault.

**Cause.** A call to etcd went to the next member after 250 ms, however its answer was flowing, and ended after 8 s. Losers ran on, so four reads of
1 MB became 28, and none ended.

**Fix.** A hedge and the deadline both count from when an answer's bytes last moved. Of two long answers to one call, the one that is behind is given up.

**Cost.** A member on a very slow link that is asked first keeps a long read to itself, where another would have been quicker.

**Test.** `test_summaries_that_take_seconds_to_cross_the_link_arrive`

**Not chosen.** A patience by the expected size of the answer cannot know how many reads share the link. To drop every loser at once would cost a TLS
handshake for each hedge of a small call.
