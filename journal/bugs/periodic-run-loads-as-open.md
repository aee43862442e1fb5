# Periodic runs were loaded as open in silence

**Found by** a tester, a model.

**How it showed.** A sphere about a corner of a Nyx run had an eighth of its mass. Athena++ did the same with no word.

**Cause.** yt reads a plotfile's boundaries only for Castro and WarpX, and has MAESTRO's inverted. The loader took its default for a fact.

**Fix.** The loader reads `job_info`, `pluto.ini`, and the boundaries of Chombo and Enzo-E. Where nothing states them it warns, and refuses fields whose offsets from a centre would depend on them.

**Test.** `test_a_plotfile_is_periodic_where_its_job_info_says` and `test_athena_is_periodic_or_open_only_as_the_user_says`. The latter replaces one that required the silence.
