# From a list of hosts to a cluster

In 0.2.0 each node took one command to issue, one to copy, and three or four on its machine, and founding the catalog took a Ctrl-C on five
machines at once. For 600 machines that was some 2,400 commands.

| option | verdict |
|---|---|
| dlvr logs in to the machines itself. | Every site has its own way in: jump hosts, batch systems, Ansible. Not built. |
| A node joins with a token, and a gateway signs its certificate. | The authority's key would live on the gateways, and the token would make any holder of any group. Not built. |
| One package for each machine, with its keys inside. | Every renewal needs a new version, and secrets stay in apt's cache. Not built. |
| One folder for each machine, with a script. | Chosen. Any tool can copy it, and the same script installs, upgrades, renews and reconfigures. |

It takes five commands on the operator's machine, with the check and the first token, and one on each node. `dlvr keys init` takes 0.5 s for 100 machines
and 2.6 s for 600, and `renew` 0.7 and 4.9 s (one run each, on a busy machine). The folders share one hard-linked package.

`renew` makes every key anew, even to add one holder. Old certificates stay valid, so this costs nothing, and spares tracking what has changed.

## Certificates

Apple's systems refuse a server's certificate of over 825 days. Only gateways need that limit, but one lifetime for all means one renewal, and
shortens the use of a stolen key. The price is that a cluster which nobody tends stops after 823 days. So the status, a metric and the log warn 90 days ahead.
Expiries are read from the certificates that peers really show, since a renewed file on disk proves nothing until the node restarts.

A holder's certificate had no hosts, in the belief that it could then serve none. But OpenSSL falls back on the subject's name when there are no DNS
names, so a holder named like a gateway's host could take users' tokens. It now names `no-host.invalid`. Old certificates last ten years, so both clients
also switch the fallback off.

## Disk use

A dataset's bytes could be worked out from its shape and its saved blocks, with no new message. That goes wrong as soon as holders store voxels
in fewer bytes than they have, so each holder counts its own, and tells them with its room. The figure is up to 20 s old.
