# Following counted on the wrong number

**Found by** a tester, a model.

**How it showed.** With an expanded pattern, `s15_10000km_plt0001` was never followed by another output.

**Cause.** The longest number in the name was taken for the counter.

**Fix.** The counter is the number in which the given names differ. With one name it must be the only number that is padded or last. Anything else asks for a pattern in quotes.

**Test.** `test_following_counts_on_the_number_that_changes`.
