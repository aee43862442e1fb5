# What a hostile holder, hypervisor or page can still do

## A holder

[A hash](bugs/forged-voxels.md) guards whole blocks in reads and copies.

- It does not guard what a holder computes: pixels, sums, derived fields, and boxes cut from a block. To check those, the gateway would need the block, or a second holder's answer. For boxes, a tree of hashes over the tiles would do. That was not built.
- A holder can claim to have a copy that it has spoilt. That is one failed holder of the two that a block survives, but the status does not show it.
- Blocks from before the hash, and those that a recovery records, have none, since only holders are left to ask. Three holders that agree could supply one. That was not built. An older gateway drops the hashes of each page that it rewrites during an upgrade.

## A pause that the machine hides

A gateway serves under a lease of 3 s by its own clock. If a hypervisor stops the machine and all its clocks, a revocation is confirmed meanwhile, and the woken gateway serves that token for what is left of the 3 s, or until its next reading of the catalog, which begins within 0.5 s.

No local check can find this out, since the machine's state is the same as without a pause. The wall clock is no help: it stands still too, until NTP steps it, long after the lease has ended.
So a gateway would have to hear from the catalog, or half of the holders, after each request has arrived. That adds a round trip between sites to every frame and refusal, and without the catalog 300 calls. Even then a pause between that check and the answer sends data after the revocation.
The other way is to confirm no revocation while a gateway is silent, which lets one dead gateway block all of them. We kept the lease, and the manual states what it assumes.

## Other pages of a proxy's host

A browser's boundary is the origin, and a path is no part of it. The viewer stores no token under a path, cannot be framed, and now [cuts its tie to the page that opens it](bugs/opener-scripts-the-viewer.md).

No header can close the rest. Another page of the host can rewrite its own address to the viewer's and show a copy of the sign-in form, or register a service worker for `/` that replaces the viewer. No code of dlvr's runs in either case. Only a host name of its own protects against that.

## What the hash costs an upload

`dlvr ingest` loaded 134 MB of noise in blocks of 256, which is 154 MB with borders and coarser levels. In four runs SHA-256 took 0.11 to 0.13 s of the loader's 2.6 to 3.8 s of processor time, or 3 to 5%.
That is 1.3 GB/s a core, on a busy EPYC with SHA instructions. A wrapper around `EVP_DigestUpdate` read the threads' clocks.
