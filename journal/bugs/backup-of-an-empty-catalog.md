# After a loss of the catalog, an empty one replaced the back-up

**Found by** a model testing the operator's tools.

**How it showed.** Between the start of five wiped members and that of a gateway, a scheduled `dlvr backup` overwrote the good file.

**Cause.** It looked only for the mark of a loss, which a gateway writes when it starts.

**Fix.** A file is replaced only if a gateway has written this catalog's own identity into it. One with datasets and no identity is of 0.2.0, and passes.

**Cost.** A cluster in which no gateway has started yet needs a new name for each back-up.

**Test.** `test_a_catalog_that_no_gateway_has_met_replaces_no_back_up`.
