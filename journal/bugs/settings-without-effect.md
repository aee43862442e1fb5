# Five things that an operator asked for did not happen, in silence

**Found by** models testing the operator's tools, as leads.

| how it showed | cause | fix |
|---|---|---|
| A grace or scrub period of 1e10 s acted as 0. | It overflowed the clock's nanoseconds. | A node counts a policy's period as ten years at most. Cutting it in the site's files too, as we first did, made `install` refuse a new site. |
| `install` left a role running that the list no longer had. | It looked only at the listed roles. | It stops those that were installed under the same host name. |
| `gateway.tls_certificate` in `shared.toml` was ignored. | Only `--set` refused a node's own keys. | The file's are refused too. |
| `dlvr up` set a node's `data_dir` back, so it started empty. | It placed every node in the folder again, in case that had moved. | It moves only a `data_dir` that lay in the folder. |
| `keys revoke` said that a gateway which had never joined now never could. | The catalog cannot know an unknown name's role, and shuts out only holders. | It says what it has done, and that a gateway's keys still work. They include the admin token, so only a new site ends them. |

A sixth lead, fourth copies that were still there 35 s after a load, is no bug. After uploads beside paused holders there were 3.3 copies' worth of bytes, 3.06 after 27 s and 3.00 after 42 s. Each move from a holder keeps its spare copies for another 15 s.

**Cost.** A `shared.toml` with a node's own key must be corrected before the next renewal.

**Test.** `test_settings_take_effect.py`.
