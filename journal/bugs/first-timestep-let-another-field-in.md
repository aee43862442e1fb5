# `--first-timestep` let another field into a dataset

- **Found by.** A model testing the commands.
- **How it showed.** `dust/density` followed `gas/density`, while `rho_0001` could not follow `rho_0000`. A cube could be appended with its axes in another
  order.
- **Cause.** Appending, repeating a creation and a series each had a rule. The record said only whether the axes were transposed.
- **Fix.** The gateway has one rule, `require_fit_to_join`, and a series compares groups as that does. The order of axes is recorded.
- **Cost.** One more optional field in a dataset's record.
- **Test.** `test_joining_a_dataset.py`.
