# A holder's name becomes a cron job, and takes a namesake's autostart

**Found by** two testers, both models.

**How it showed.** A new line in the name of a `node.toml` added jobs to the lender's crontab. Joining a second cluster under the same name removed the first holder's lines.

**Cause.** The name was not checked, and it was all that marked a unit or a line as the holder's.

**Fix.** Every config's name must be a plain word, and paths may have no control characters. A unit or a line is the holder's if it names the holder's folder. A namesake's unit gets a number.

**Test.** `test_a_name_never_becomes_a_line_of_the_crontab` and `test_a_namesake_keeps_its_autostart`.
