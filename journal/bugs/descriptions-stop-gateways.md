# Long descriptions kept every gateway from starting

Found by the rights tester, a model. After 50 datasets with 100,000 times each, a gateway on 100 Mbit/s never served again.

**Cause.** It reads all descriptions in one call, which had 8 s whatever its size. Nothing bounded their sum.

**Fix.** Reads of the catalog now last while their bytes move. And all descriptions together may have 32 MiB: about 30,000 ordinary
datasets, or four million timesteps with times. Past that, creating and appending get a 413.

**Test.** `test_bad_calls.py::test_descriptions_are_refused_before_they_can_keep_a_gateway_from_starting`.
