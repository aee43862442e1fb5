# A machine that was rebuilt from an old folder brought back an admin token that was replaced under 0.2.0

**Found by** the operating tester, a model.

**How it showed.** The gateway started with the stolen token, which then replaced the good one on all gateways.

**Cause.** 0.2.0 left no record of the stolen token. So this was a known gateway with a token that nobody had seen, just as when the operator replaces it. And the copy's files were the newer ones.

**Fix.** A token counts as a replacement only if the gateway's own disk has noted another. Otherwise the later one wins, and a token that was copied with the keys dates from their certificate at the latest.
`dlvr keys renew` and `install` keep the time of the site's token, which may be out of date too.

To go by the certificate alone was my first plan. But then a new token that is copied together with the old keys, as tools that ship whole folders do, would be revoked and the stolen one kept.

**What went wrong.** The tester of this fix, a model, started a gateway twice while the catalog was down. The first start had overwritten the note, so the new token was the one revoked. The note is now written once the catalog
has the change. A spare token that is moved into the site keeps an old time of writing, so the site's token dates from its file's last change of any kind.

**What no design can do.** To copy the old folder over a gateway that keeps its `data_dir` is the very way in which a token is replaced, with one that no node has ever seen. So is a token's file outside `keys_dir` that gets a new time:
`test_an_old_admin_token_that_is_copied_apart_from_the_keys_stays_out` is an expected failure too.

**Tried, and undone.** A changed token counted as a replacement only if its file was newer than the gateway's note. That cured the copy that keeps its times, and neither of the others.
But a spare token that was made earlier and moved into place was then revoked, and the stolen one kept. The two differ in nothing that a node can see: each is an old file with a token that is on no record.

**Cost.** A new token that is copied with old keys to a gateway with an empty `data_dir` is the one that is revoked. That shows at once, as a 401, and writing another cures it.

This fix also [left no admin token after some restores](no-admin-token-after-a-restore.md), and [let `chmod` change a token's date](chmod-renews-an-admin-token.md).

**Tests.** `test_a_machine_that_is_rebuilt_from_an_old_folder_keeps_the_admin_token`, whose case with the `data_dir` kept is an expected failure,
`test_a_new_admin_token_that_is_copied_with_the_old_keys_replaces_the_old`, `test_a_new_machines_admin_token_is_as_old_as_the_sites`
