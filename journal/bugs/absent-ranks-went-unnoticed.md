# An absent rank loaded as zeros, or as a smaller volume

**Found by** a model reading the manual's admissions.

**How it showed.** A shared file in which one rank wrote nothing was saved, once a copy had filled its holes. `--join` of the first two of three files gave two thirds of the run. Yet the whole of a run numbered 1, 3, 5, 7 was refused.

**Cause.** Only zeros at the array's end counted, and only the numbers of the listed files, which were counted from 0.

**Fix.** A box of zeros needs `--sparse` if it is an even share of a field that otherwise varies everywhere. An obstacle that lies anywhere else still loads. A file that is named like the parts and was left out needs it too. Even steps may begin at any of their first numbers, and no numbers are compared if the files state the whole.

**What failed.** Taking any number that differs among the parts for the rank's. The round trip numbers its files on through the moments, and was refused.

**No fix.** If the last ranks' files are gone, the rest are those of a whole, smaller run. To ask every join for its size would refuse all sound ones.

**Cost.** 256 rows of each unchunked array are read once more. A step that fills just half of a channel needs `--sparse`. Several absent ones [took another fix](zeros-of-several-ranks.md).

**Test.** `test_unfinished_files.py` and `test_stated_facts.py`.
