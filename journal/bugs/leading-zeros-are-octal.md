# Numbers with leading zeros were octal

- **Found by.** The clients' tester, a model.
- **How it showed.** `--first-timestep 0010` saved timestep 8, and `--timestep 0012` drew 10.
- **Cause.** CLI11 converts with base 0. It also takes an empty word, as an unset shell variable gives, for no value.
- **Fix.** One pass over all commands' options drops the zeros, and refuses hexadecimal and empty words. A new option
  needs no care.
- **Test.** `tests/cluster/test_unmixed.py`: `test_numbers_with_leading_zeros_are_decimal` and
  `test_other_commands_read_decimal_too`.
