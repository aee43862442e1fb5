# Fog through very flat cells was too dark

**Found by** the frames tester, a model.

**How it showed.** Cells 100,000 times wider than high gave fog that was 3 levels off.

**Cause.** Millions of alphas of 1e-7 were added to a float.

**Fix.** A scene of over 8,192 steps is drawn in double precision. See [the rule](../rounding.md).

**Cost.** Such scenes take 20 to 80 times as long.

**Test.** `PrecisionTest.AMillionStepsAddUp`.

From a ratio of 10³⁷ on, the predicted effort counted as none, so admission would have let in a frame that never ends. It is now vast: `Ranking.CellsOfEndlessStepsCostMoreThanAnyFleetHas`.
