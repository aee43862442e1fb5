# A member started any version of etcd

**Found by** a model reading the code.

**Cause.** A member reads and writes etcd's own log, in the format of 3.4, and never asked for the version.

**Fix.** It refuses another series before it touches its folder.

**Test.** `test_operator_commands.py::test_a_member_refuses_another_series_of_etcd`.
