# A restore names a retired gateway again

**Found by** a model testing upgrades.

**How it showed.** `/v1/gateways` had a gateway that was retired after the back-up.

**Cause.** The list of gateways was taken from the back-up.

**Fix.** The first gateway on a restored catalog empties that list. Every gateway has to start again then, and adds itself. We had thought that holders would have to note retirements.

**Cost.** A gateway that stays off after a restore is missing from the status.

**Test.** `test_a_retirement_outlasts_a_restore`.
