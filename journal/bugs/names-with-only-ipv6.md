# A site whose names have only IPv6 addresses never starts

**Found by** the third operator tester, a model, before the release of 0.3.0.

**How it showed.** The catalog's members logged for ever that the others did not answer.

**Cause.** A host that is listed by name listened on `0.0.0.0`.

**Fix.** `install` looks the machine's name up, and has its nodes listen on `[::]` if it has an IPv6 address and no other. The first version was fooled by the `127.0.1.1` that Debian's `/etc/hosts` gives a machine itself, as another tester, a model, showed. Without `install`, set `listen` and `gateway.http_listen` yourself.

**Test.** `test_site_changes.py::test_a_name_that_has_only_an_ipv6_address_is_listened_on`.

| not built | why |
|---|---|
| Always listen on both | It would open ports that an operator's firewall for IPv4 does not cover. |
| Look the names up in `dlvr keys` | The machine that keeps the site's secrets may know none of them. |
