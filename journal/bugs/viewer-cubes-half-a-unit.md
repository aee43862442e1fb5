# The viewer labelled an integral in Mpc/h³

- **Found by.** A lead of a model testing the clients.
- **Cause.** The power was appended to the unit of length, whatever that was.
- **Fix.** A unit of more than one word gets brackets.
- **Test.** `test_viewer_results.py`: `test_an_integral_cubes_the_whole_unit_of_length`.
