# A gateway without the catalog guessed the first timestep, and kept a command

- **Found by.** A model testing the calls.
- **How it showed.** `dlvr statistics` gave timestep 1 though 0 had been saved. `dlvr derive` failed after 26 of 100
  timesteps, with another gateway well.
- **Cause.** The default came from memory. The command looked for a want of the catalog only in the HTTP status, and not
  in a later line.
- **Fix.** A default other than 0 needs a current catalog. Such a line moves the command to the next gateway.
- **Cost.** With the catalog down, a reduction of a dataset that lacks timestep 0 must name its timestep.
- **Test.** `tests/cluster/test_numbers_without_the_catalog.py`.
