# A machine that is rebuilt from an old folder brings back an admin token that was replaced under 0.2.0 (open)

**Found by** the operating tester, a model.

**How it shows.** The gateway starts with the stolen token, which then replaces the good one on all gateways.

**Cause.** 0.2.0 left no record of the stolen token. So this is a known gateway with a token that nobody has seen, just as when the operator replaces it.

**Not fixed.** Going by the files' times here too would not help, since the copy to the new machine is the newer file. Distrusting a gateway with an empty
`data_dir` would keep the stolen token valid where a stolen gateway is replaced. The manual now says to renew the folder first.

**Test.** `test_a_machine_that_is_rebuilt_from_an_old_folder_keeps_the_admin_token`, an expected failure
