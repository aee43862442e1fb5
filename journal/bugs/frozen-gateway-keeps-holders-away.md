# A frozen gateway kept every holder from joining a new catalog

**Found by** the operating tester, a model.

**How it showed.** One gateway was paused, and the catalog was founded again. No holder joined it, and `dlvr recover` said that none answers.

**Cause.** A holder joined again only once no gateway's connection was open, however silent.

**Fix.** A connection that has brought nothing for 25 s does not count.

**Test.** `test_a_frozen_gateway_keeps_no_holder_from_a_new_catalog`
