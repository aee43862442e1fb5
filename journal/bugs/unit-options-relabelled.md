# Options for units only relabelled

- **Found by.** Models testing the file readers and the commands.
- **How it showed.** 1000 kg/m³ became 1000 g/cm³, and 0.25 s became 0.25 ms. A spacing in km left the origin in cm. "kilometers" beside "meters" gave unit
  cubes.
- **Cause.** Numbers lost their units on leaving the reader, and three places let a stated label replace the file's.
- **Fix.** All that a user states passes through `Volume._state`, which converts or refuses. See [units and joining](../units-and-joining.md).
- **Cost.** A label that is unknown, such as `code_density`, can only be replaced together with the numbers or a scale.
- **Test.** `test_units.py`, `test_round_trip.py`.
