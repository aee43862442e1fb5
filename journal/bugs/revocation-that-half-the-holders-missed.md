# Old images revived a token whose revocation half of the holders had missed

- **Found by.** A model testing rollbacks.
- **How it showed.** A token was revoked while three of six holders were off. The members and the gateway went back to old images, with the other three off. The token read blocks and deleted a dataset.
- **Cause.** A recovery hears half of the holders, but a revocation was confirmed however few had noted it.
- **Fix.** Revocations and deletions are confirmed only once most holders in service have synced them.
- **Cost.** With half of the holders down they take effect, but answer 503 `unsettled`, until those are back, written off or revoked. At first holders past their grace period did not count, and the case only had to repeat its call. Part-time holders still do not.
- **Test.** `tests/cluster/test_generations.py`: `test_nothing_is_taken_away_for_good_until_most_holders_know`.
