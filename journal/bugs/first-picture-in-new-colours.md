# On a slow client link, a look's first picture is late, black or refused needlessly

**Found by** the tester of the frames' fixes, a model. **Partly open.**

**How it shows.** On 5 Mbit/s a floor of 1024² is taken to have 1 byte a pixel, and a limit of 2 s carries little more. In one run of 120 settled requests, thin shells took 1.06 bytes, and that frame came black.
With a shorter limit, a floor that would have been small is refused.

**Fix.** A floor that has been composed while a refusal is still allowed is judged by its real size, and refused with a limit that carries it.

**What no design can do.** A refusal is due after 200 ms, and on slow holders no pixel exists by then. A floor's PNG has from 0.01 to 3 bytes a pixel, and neither the summaries
nor the ranking tell which ([one attempt](floor-size-guesses.md)). So a gateway must either admit some that prove too large, or refuse some that would have fitted.
Allowing for 3 bytes would refuse every new look of 1024² under 5 s on that link, though of 120 measured floors none took over 1.1.

**What failed.** In two more runs, 2 of 240 settled frames were black, both of thin shells. One floor was whole after 243 ms but too large. The other waited for a straggler until 752 ms.
Neither could be known by the verdict. Stronger compression would not save them: zlib's best level took 0.3 to 4 s, and made seven such PNGs from 6% smaller to 4% larger.
To allow that look 1.4 times its largest floor so far would refuse nearly all of its views from new places, most of which fit, so it was not built.

**Tests.** `AFloorThatProvesTooLargeForItsLinkIsRefusedWhileThatIsAllowed`. The two `AnUnseenLooksFloor…` tests in `known_issues_test.cpp` show the rest.
