# A repeated derivation called lost blocks ready, outlived a deletion, or failed on one damaged disk

- **Found by.** A model testing the disks.
- **How it showed.** It said that all was ready while reads got 503. A deleted dataset came back with only its new
  timestep. One holder's damaged inputs failed three tries.
- **Cause.** It trusted the catalog's marks, created its dataset by name after planning against an earlier one, and read
  a holder's own copies with no fall-back.
- **Fix.** It asks the holders which blocks they list, and makes those that none has. It keeps to the earlier dataset's
  id. A holder takes unreadable inputs from its peers, block by block if no peer has them all.
- **Cost.** A repeat asks each holder once for each ready timestep, and fails while some block and its inputs have no
  live copy. Reading every copy back would find more, but would read the whole dataset for each new timestep.
- **Test.** `tests/cluster/test_deriving_again.py`.
