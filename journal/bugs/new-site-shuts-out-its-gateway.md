# A new site shut out its own gateway

**Found by** the storage developer, a model, from a lead.

**How it showed.** After a gateway's theft the operator put its name in the site's `revoked`, and then made a new site from the old `shared.toml` and the same list of hosts. The new holders' configs still revoked that name, which the replaced machine bears.

**Cause.** [A new site inherits all settings](new-keys-drop-settings.md).

**Fix.** `keys init --hosts` takes the list's gateways and members out of the inherited `revoked`. Their old keys are void under the new authorities. `--set revoked=…` still counts.

**Not built.** To drop the whole list. A holder that is not trusted, and still in the list of hosts, would get keys that work.

**Test.** `test_site_changes.py::test_new_keys_let_a_gateway_in_whose_name_the_old_site_had_revoked`
