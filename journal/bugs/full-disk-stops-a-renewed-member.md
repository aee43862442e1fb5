# A member with a full disk does not start after a renewal

**Found by** a storage tester, a model, before the release of 0.3.0.

**How it showed.** Other programs' files had filled the disk. After `install`, the member stopped at every start, since it could not write `last-certificate.pem`.

**Cause.** The [note of its certificate](moved-members.md) was a condition for starting, though etcd itself has reserved its room.

**Fix.** The member warns, and goes on. An old note is harmless, since the catalog also [records the addresses that members have left](dead-member-keeps-its-vote.md).

**Test.** `test_seats.py::test_a_member_starts_though_it_cannot_note_its_certificate`.
