# A series changed its grid after a failover

**Found by** a tester, a model.

**How it showed.** After a gateway's death, rows lost a column and pictures changed their size or plane, with exit 0.

**Cause.** The grid comes from the finest tier of the timesteps that a call names, and clients named only the remaining ones.

**Fix.** Clients name all the timesteps again, and say how many to `skip`. Sending the finest tier back would have done too, until the planes came to depend on the coarsest one. Both clients refuse lines on another grid, and every refined dataset's answer has `volume`.

**Test.** `test_the_rest_of_a_series_is_as_it_would_have_been` and `test_pictures_on_two_grids_are_no_series`.
