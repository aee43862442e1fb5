# Two false signs of a loss

**Found by** a model reading the recovery, and one testing upgrades.

**How it showed.** By reading, a gateway that reloads a dataset just as it is deleted takes the catalog to have gone back. And a dataset that 0.4.0 made with `fills: [9, 9]` began a brief recovery at each holder's connection.

**Cause.** The pages were read after the deletion, and the directory before it. The notes of 0.4.0 count two fills where the record now counts one.

**Fix.** The gateway catches up before it concludes anything from missing pages. A count of fills no longer begins a recovery.

**Test.** `RepeatedFills.ANoteThatCountsOneTwiceIsNoSignOfALoss`. The race with a deletion was not reproduced.
