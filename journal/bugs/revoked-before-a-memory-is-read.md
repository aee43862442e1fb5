# A revocation was undone when a memory of the forgotten token turned up later

**Found by** the tester of the fixes to tokens, a model.

**How it showed.** The catalog had gone back to old images, and the holders with [a copy of its tokens](tokens-and-drains-lost-with-the-gateways.md) started last. Meanwhile a user was revoked, with a 404, and a drain was cancelled.
Then the user's token worked again, and the holder drained. A gateway that starts late with its own memory could do the same.

**Cause.** To revoke a user who has no token, or cancel a drain that is not on record, wrote nothing.

**Fix.** Each revocation adds a random word to the user's record. A memory keeps each token with the words that its user had then, and the token comes back only if the catalog has no other.
A count would not do, since a catalog that has gone back counts the same numbers again. [Drains have such words too](forgotten-drains-outnumber-later-ones.md).

**Cost.** One more commit for each revocation, and a key for each user ever revoked.

**Test.** `test_record_copies.py::test_what_is_undone_before_a_copy_is_read_stays_undone`
