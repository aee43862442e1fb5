# Late copies, derivations, trees and moves went to a deleted or later dataset

**Found by** a tester, a model, in 0.6.0.

**How it showed.** A copy or a derivation with an old `as_of` made a deleted dataset again, and so did one that went on at another gateway. A late tree took a later dataset's timestep for good. Python's `move` made an empty dataset of a name that had just been deleted. By reading, `Client.value` could read one dataset at another's timestep, and a loader's late `PUT` could undo a deletion.

**Cause.** Only some routes read the two keys, and the others ignored them. The clients did not always send one.

**Fix.** Every call that writes has both read in one place, `Call::read_pins`, which refuses a key that the route would ignore. A copy or derivation tells its dataset's id in a line of progress. The clients send `as_of` when they create, and the id from then on.

**Tests.** `test_naming_changes.py`.

**Cost.** One more round trip for each load that creates a dataset, and for each copy and derivation.

**What the fix broke.** A creation now begins with an expected refusal, whose traceback was a cycle. So an HDF5 file stayed open after its upload, and could not be written again. The tests of importers showed it, and the traceback is now dropped.
