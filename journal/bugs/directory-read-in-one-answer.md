# All records of deletions and revocations were read in one answer

**Found by** a model reading the catalog's client.

**How it showed.** A starting gateway asked for the whole directory at once, so a member built one answer that grew with every deletion and revocation ever made.

**Cause.** The read had no limit.

**Fix.** It reads 4,096 records at a time, all as of the first read's revision.

The records themselves stay, at about 100 bytes each. Only a deletion's record lets a holder that returns years later drop its copies, and only a revoked token's shows that a restored catalog has forgotten it. No age makes either safe to remove.

**Cost.** Two more round trips for each further 4,096 records.

**Test.** `test_long_directory.py`.
