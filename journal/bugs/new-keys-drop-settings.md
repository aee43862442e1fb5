# New keys drop the site's settings, and move every node to an empty folder

**Found by** the operator tester, a model, before the release of 0.3.0.

**How it showed.** The manual's cure for lost keys is `dlvr keys init` in a new folder. What the first `--set` had given was then gone, so `data_dir` changed on every node, and the members could get each other's names.
Likewise 0.2.0 stored a shared `data_dir` and ignored it, and the upgrade's `keys renew` obeyed it.

**Cause.** A new site knew nothing of the old one, and `install` overwrote whatever config it found.

**Fix.** `keys init` goes on from a `shared.toml` that lies in its folder, with the members' names. For an operator who forgets that, `install` stops before it changes anything if keys of another authority
come with other settings, or if a node would leave its data for an empty folder.

**Cost.** To do either on purpose, delete the installed `node.toml` first. Lists, such as `revoked` and the addresses, are not compared, since they rightly change after a theft.

**Tests.** `test_site_changes.py`: `test_new_keys_drop_no_setting` and `test_installing_leaves_no_data_behind`.

**What went wrong.** The first cure was a sentence in the manual.
