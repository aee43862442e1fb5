# `install` refused the documented upgrade

**Found by** a model testing the operator's tools.

**How it showed.** It said that `gateway.summaries_mb = 512` would be dropped, and wanted `resend-all` back, which the changelog says to remove.

**Cause.** Its guard against a new site without the old settings fired at every new authority of the catalog. And a config leaves out defaults, which change between releases.

**Fix.** A site notes the hashes of its former authorities, so the guard fires only for another site's keys. It passes over settings that equal today's defaults.

**Wrong guesses.** Comparing the cluster's authority alone does not do, since a member does not have it.

**Test.** `test_operator_commands.py::test_installing_takes_the_sites_own_changes_and_settings_that_are_defaults`.
