# `colour_by` never gets its detail if holders' ports are open to gateways alone

**Found by** a model testing the core.

**How it showed.** With two fields apart, 9 of 23 blocks stayed coarse at any limit, with timeouts of healthy holders. Copies and reductions worked.

**Cause.** Only those named the gateway as a last resort. And that began after 2.5 s, by when a loan's dial had given up.

**Fix.** Lenders of colours get the last resort too. It begins after half of a dial's time, but no sooner than 0.4 s.

**Cost.** An order carries a ticket for each lender of colours.

**Test.** `test_colours_get_past_ports_that_have_closed`.
