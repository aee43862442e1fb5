# Runs without scales were converted as if they were in cgs

**Found by** a tester, a model.

**How it showed.** `--units Msun/pc**3` turned an Athena++ density of 3 into 4.4e22. A density of 1 in MPI-AMRVAC was saved as 2.3e-24 g/cm³, and plotfiles in SI were labelled cgs.

**Cause.** yt has a default for every scale, and the loader knew of only two codes whose files lack them.

**Fix.** [A table](../facts-of-a-mesh.md) says which scales each frontend's files state. The others stay code units, each by itself, until `--code-units` gives them.

A second tester, a model, showed in a real output that Enzo writes units of 1 if the run has set none, so those count as unstated too.
RAMSES does the same, but yt's `code_length` is its box and not its unit, so code units would change its numbers. It stays in the cgs that it states, and takes `--code-units`.

**Test.** `test_code_units_stay_until_the_user_gives_their_size` and `test_units_of_1_that_a_code_writes_by_default_give_way_to_the_users`.
