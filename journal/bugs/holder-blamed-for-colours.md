# A healthy holder was blamed for colours that lay on others

**Found by** the [check of the promises](../promise-check.md): 64 `failure` events, and 19 frames with holes, where a `colour_by` field lay apart from the first.

**Cause.** The gateway named no lender if each holder of a block's colours was down or had no open port. The drawing holder then answered that its copy was absent, which counts as its own failure.

**Fix.** Colours are borrowed through a relay too, so a closed port leaves no hole. Where all their holders are down, the events name those three, as work that was never sent.
Loans that were tried and did not come were [mended later](failed-loans-were-timeouts.md).

**What would not do.** Only changing the names in the event: a holder with no open port has not failed either.

**Left.** A plan's first try still goes to a holder that can only answer that the colours are absent. The time of a relayed loan was not measured.

**Test.** `test_colours_apart.py`, which also has the night without part-time holders in which those holes came.
