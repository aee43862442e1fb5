# A change in the middle of an upgrade voids all tokens, and a deletion is undone

**Found by** a model testing the operator's tools.

**How it showed.** With one gateway upgraded and one not, a deletion through the old one got 200. After the upgrade the dataset was back, and every user's token gave 401.

**Cause.** The wire's version kept gateways from the other release's holders, but both went on writing one catalog. 0.4.0 drops a dataset's stamp, so the holders' notes were ahead of the catalog, which is the sign of a loss.

**Fix.** The catalog has a format, which a gateway writes as it starts. Earlier releases ignore unknown keys, so it lies where they fail to read it. They are then like any gateway that is cut off from the catalog: they change nothing, and serve only while half of the holders vouch for them.

**Cost.** There is no going back to 0.4.0.

**Wrong guess.** At first we allowed that, with an earlier back-up. A model testing this fix then lost data: 0.4.0 stamps no upload, so at the next upgrade an older signed deletion covered the later blocks, and destroyed them. It voided the tokens too. So a holder's store now has version 3, which 0.4.0 refuses.

**Not chosen.** To stamp nothing while an old session is on record. An old gateway that was off could still start later.

**Test.** `StopsAtALaterFormatAsEarlierReleasesDoAtThisOne` and `test_what_a_release_stored_opens_whole`.
