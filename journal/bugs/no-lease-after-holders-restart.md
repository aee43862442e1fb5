# Gateways hang up if most holders restart while the whole catalog is down

A lead from reading, by a model. With the catalog down, over half of the holders are restarted together. Every gateway then hangs up until the catalog is back.

**Cause.** Holders keep revocations in memory. To a gateway, this looks just like a partition beyond which a revocation was settled through those holders, which then
restarted and forgot it. `test_holders_that_restarted_cannot_vouch_for_a_gateway` is that very case, and there it must not serve.

**No fix is safe.** Take a gateway that is stalled and has lost the catalog. In one run, all its holders restart. In another, images are taken of their disks, a gateway that it has never heard of
revokes a token through them, and the images are put back. The stalled one then hears the very same from every node that it knows. It must not serve in the second run, since an old disk may never
cause a wrong answer, and so it cannot in the first. Frames are promised with two nodes lost, and here the catalog has lost three or more. So this is a [cost](../../docs/operating/catalog.md#while-the-catalog-is-down).

| option | why not |
|---|---|
| Holders keep revocations on disk. | A disk that is put back from an image taken after the gateway's last question looks whole, and has forgotten. An old disk must never cause a wrong answer. |
| Ask the other gateways. | The one that settled it may have started later, and be on no record that this one has. |
| The same, but ask so many holders that two old disks cannot hide a revocation. | Three holders are too few for that, and it turns a hang-up into a wrong answer at the third old disk. |
| Holders keep the time of their last revocation in shared memory, which no disk image brings back. | It does not outlast a reboot, and is wrong for a holder that has run on another machine meanwhile. |
| Count a holder that was silent for less than a term, since nothing can have been settled so soon. | It is sound, but covers only restarts of under 2 s. |

**Test.** `test_recalls.py::test_a_gateway_whose_holders_have_all_restarted_waits_for_the_catalog`
