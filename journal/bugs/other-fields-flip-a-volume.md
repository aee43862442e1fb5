# Other fields named X, Y and Z mirrored a volume

- **Found by.** It was left open by the fix for mass fractions.
- **How it showed.** Beside fractions `X` and `Z` and an electron fraction `Y`, both loaders advised `--origin` and `--spacing`. With those, a `Z` that fell with height flipped the field in silence.
- **Cause.** Any three fields that fill a volume are, number for number, the coordinates of some uneven grid. The loaders took them for that by their names.
- **Fix.** If arrays with three axes are coordinates by name alone, and their grid is stretched or curved, they flip nothing. Where one descends, the file is refused
  unless the spacing is negative there, and the dataset records that flip as the user's. Coordinates with one axis, PLUTO's, and those that the file declares are followed as before.
  So are three arrays that are exactly an even grid, and the order of the axes that three arrays show if each changes along one axis only.
- **What failed.** [Telling them by their values](mass-fractions-flip-a-volume.md). To ignore them instead would turn a true grid that descends upside down.
- **Cost.** Such a true grid needs a negative spacing. Beside such fields, one must be renamed, or the bare array uploaded from Python.
- **Test.** `test_importers.py`: `test_other_fields_named_x_y_and_z_flip_nothing`, `test_a_flip_beside_fields_named_x_y_and_z_is_recorded_as_the_users`,
  and for what must not change, `test_what_can_only_be_coordinates_flips_without_being_asked`.
