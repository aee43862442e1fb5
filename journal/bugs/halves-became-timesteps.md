# The halves of two dumps became two timesteps

- **Found by.** A model testing the clients and file formats.
- **How it showed.** A run had overwritten half of its parts. With `--origin`, `--join` saved each half as a timestep, in one place.
- **Cause.** Only the moments' differing origins refused them, and the option hid those.
- **Fix.** Moments are refused if one ends where another begins. Refusing every change of place would also refuse a moving window.
- **Cost.** A window that moves by just its own width needs `--sparse`.
- **Test.** `test_halves_of_two_dumps_are_no_timesteps`.
