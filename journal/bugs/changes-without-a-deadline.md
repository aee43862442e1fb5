# A revocation goes unanswered for a minute beside a slow catalog

**Found by** a model checking a record of requests against the promises.

**How it showed.** With 6 s for each read of the catalog, revoking a token took 55 s.

**Cause.** Each step had a time limit, and the whole had none.

**Fix.** Changes to descriptions, tokens and nodes share one deadline of 18 s. Then the answer is `outcome_unknown`, and no further transaction begins.

**Wrong guess.** That two attempts always fit. With slow elections etcd grants longer leases, and a certain `catalog_busy` became `outcome_unknown`. A second attempt now begins only in the first half of the time.

**Still open.** Uploads of blocks have no deadline as a whole.

**Test.** `test_a_revocation_is_answered_in_twenty_seconds_while_the_catalog_is_slow`.
