# `keys renew` gave a revoked gateway new keys, and an admin token was cut at a space

**Found by** a model testing the operator's tools.

**How it showed.** After the manual's stopgap, the revoked gateway could make admins. With a pass phrase as the admin token, its first word had all rights.

**Cause.** Issuing never looked at `revoked`, and the token was read as a file's first word.

**Fix.** Both are refused, before anything is written.

**Test.** `test_operator_commands.py::test_an_admin_token_of_several_words_is_refused`, and the test of lost keys in `test_admin_token.py`.
