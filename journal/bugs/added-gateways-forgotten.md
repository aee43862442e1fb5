# A restarted holder forgets the gateways that were added

**Found by** a model testing the operator's tools.

**How it showed.** With the one gateway of their config lost, holders with no port never found the other after a restart, and all blocks were unreadable.

**Cause.** What they had learned was only in memory.

**Fix.** A holder keeps the last list in `node.gateways`, and calls and joins through those too.

**Test.** `test_a_restarted_holder_remembers_gateways_that_its_config_lacks`.
