# A blended frame could end as its floor, because its seal took seconds

**Found by** a full run of the tests, in which `test_a_blended_picture_equals_the_reference_and_spares_the_gateways_link` got no blended picture.

**How it showed.** With 20 copies of that test at once, 2 failed, and 4 of 20 at `0b4765d`. The frame was its floor. On this link of 20 Mbit/s the seals that came took 2.1 to 3.3 s of a limit of 5.

**Cause.** Two, of which the first set off the second.

1. On an idle fleet a frame's last pass has background priority, and only normal work went to blenders. So 1.8 MB came to the gateway, which passed it on with the seal: 0.7 s of its link.
2. Until half of the bands had come, a band was overdue at twice the usual seal, which is at first a guess of 200 ms. So after 400 ms the gateway took over all six, and every holder sent all 5 MB to it. The finished bands queued among those bytes.

**Fix.** All work that is not urgent goes to blenders. A band is overdue only against the other bands, as the manual said. An owner that is down or has slowed is still replaced at once. That seal now takes 170 to 580 ms, with twelve clusters on three cores.

**Wrong guesses.** That the first guess of 200 ms was too short: with nothing passed on, the seal takes 250 ms. That a narrower link would make the old code lose the picture each time: at 8 Mbit/s it took over five of six bands, but their owners were still first. So the test counts the bands.

**Cost.** If most owners are stuck but look well, nothing is taken over, and the floor is sent. A seal that misses its deadline for any other reason also gives the floor, which is a whole and true frame.

**Test.** `test_bands_that_wait_for_the_gateways_own_link_are_left_to_their_blenders` shows the second cause. The first test is as strict again as it was. It met the first cause in two runs of three, and no test shows that one each time.
