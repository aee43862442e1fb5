# Arrays named B1 and B2 loaded as one series

- **Found by.** A tester of the loaders, a model.
- **How it showed.** Two components became two timesteps, with a warning. On an append there was not even that.
- **Cause.** Any number in a name was taken to count timesteps.
- **Fix.** A number counts them if it is padded, has three digits, follows a word such as `step`, or is set off and has
  two. One or two digits straight after a letter belong to the field's name. `rho_1` and `rho_2` are like `B_1` and
  `B_2`, so they are a series only if the files or the user give times, or on an append.
- **Cost.** `rho1` and `rho2` need `--field`, as do `rho_1` and `rho_2` without times. The rule is written twice, in C++
  and Python, and one test holds both to it.
- **Test.** `tests/cluster/test_importers.py`: `test_numbered_components_are_no_series` and the two after it;
  `tests/cluster/test_unmixed.py`: `test_another_component_cannot_be_appended`.
- **What failed.** Times alone are no evidence: an append always has one, also when it names the wrong array.
