# A refused append left empty timesteps in other fields

**Found by** a tester, a model.

**How it showed.** An append of three fields was refused for the third, and the first two kept new, empty timesteps.

**Cause.** Room was made field by field.

**Fix.** Each dataset is first asked with an append that adds nothing, the fields' times are compared, and saved timesteps are compared before any field gets more. An output that turns out unreadable after that still leaves its timestep unready, until the command is run again.

**Test.** `test_a_refused_append_changes_no_field`.
