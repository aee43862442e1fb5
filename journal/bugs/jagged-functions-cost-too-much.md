# An idle cluster admitted frames with a jagged transfer function, and returned them empty

**Found by** a tester of 0.2.0, a model.

**How it showed.** A function of 1,024 points cost 30 to 280 times one of 102.

**Cause.** Each step that ended on a narrow slope was done again, through every point between its ends. The score expected the cost of fog.

**Fix.** [A tree of integrals](../ray-caster.md#jagged-transfer-functions), a score that counts slopes, and [a trial before admission](../admission.md).

**Tests.** `CasterTest.DrawsAJaggedFunctionAtACostInProportionToItsPoints`, `Endings.AFloorThatTurnsOutFarCostlierThanItsEstimateIsRefusedInTime`.
