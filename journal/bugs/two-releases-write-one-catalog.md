# A change in the middle of an upgrade voids all tokens, and a deletion is undone

**Found by** a model testing the operator's tools.

**How it showed.** With one gateway upgraded and one not, a deletion through the old one got 200. After the upgrade the dataset was back, and every user's token gave 401.

**Cause.** The wire's version kept gateways from the other release's holders, but both went on writing one catalog. 0.4.0 drops a dataset's stamp, so the holders' notes were ahead of the catalog, which is the sign of a loss.

**Fix.** The catalog has a format, which a gateway writes as it starts. Earlier releases ignore unknown keys, so it lies where they fail to read it. They are then like any gateway that is cut off from the catalog: they change nothing, and serve only while half of the holders vouch for them.

**Cost.** Going back to 0.4.0 takes an earlier back-up. A model testing this fix found that a second upgrade then voids the tokens once more. That is kept: the holders have stamps that the catalog lacks, so it has indeed gone back.

**Not chosen.** To stamp nothing while an old session is on record. An old gateway that was off could still start later.

**Test.** `StopsAtALaterFormatAsEarlierReleasesDoAtThisOne` and `test_what_a_release_stored_opens_whole`.
