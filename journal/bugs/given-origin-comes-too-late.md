# `upload(origin=)` is refused for want of an origin

**Found by** a model testing the fixes of loading.

**How it showed.** An array whose `bounds` xarray had dropped was refused, though the call gave its origin.

**Cause.** The volume looked for its place before it was told the origin.

**Fix.** It looks for none if one is given. Handing on the origin itself, the first fix, refused quantities, whose units come later.

**Test.** `test_bounds_place_the_cells_of_an_array_of_xarray`.
