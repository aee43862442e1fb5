# A derivation held up reads and repair, and worked on for nobody

- **Found by.** A model testing the promises.
- **How it showed.** Beside a derivation on slow holders, a read and a repair each took over a minute. One that its
  caller had given up in a stalled gateway made its dataset later.
- **Cause.** Peers' cuts and users' reads shared two threads, first come first served. Nothing called off a cube or a
  cut. And a holder began all its cubes at once, so none ended within 30 s, and the gateway added substitutes.
- **Fix.** Peers' cuts have their own threads. Cubes and cuts are called off once they are not needed, or their caller
  hangs up. A holder works on two cubes for each core that it gets, or one. The first two alone were not enough: on nine
  holders slowed 100 times, a read still took 72 s. With the third, reads took 2 to 7 s (0.3 s alone) and a repair 25 s
  (14 s alone), in one run.
- **Cost.** The gateway waits 150 s, not 60, for holders that store nothing.
- **Test.** `tests/cluster/test_slow_derivations.py`, and
  `test_one_that_was_given_up_in_a_stalled_gateway_makes_nothing`.
