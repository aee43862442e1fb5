# A deletion that every gateway obeys

## The problem

[The audit](audit.md) once saw a frame with another dataset's voxels, after a deletion and a new upload under the same name. With two catalog
members paused, a second gateway went on drawing a deleted dataset for up to 0.8 s, until it moved its watch.

The 0.8 s was only the mild case. Six new tests all failed on the first release: a gateway that is cut off from the catalog drew a deleted
dataset and took a revoked token for as long as the cut lasted, and one that woke from a stall answered its queue before it read its watch.

Two promises pull against each other. Frames go on while the whole catalog is down. And to a gateway, "the catalog is down" looks just like
"I am cut off, and the others are deleting things". So a third party has to tell the two apart, or the deletion has to wait.

## Options

Only the last was built.

| option | lagging | stalled | cut off | why not |
|---|---|---|---|---|
| Read the catalog for each frame, if it answers in 130 ms | no | no | no | It narrows the window, and slows every frame. |
| A lease from the catalog alone | yes | yes | yes | Frames stop with the catalog. |
| Wait for every gateway's word | yes | yes | yes | One dead gateway blocks all deletions, and worse, all revocations. |
| Holders refuse to draw a deleted dataset | partly | partly | partly | The frame comes blank instead of being refused. Holders on the far side of a partition still draw. Tokens and lists never reach a holder. |
| Holders push a notice to gateways | yes | no | no | A gateway that wakes may read the request before the notice. Silence proves nothing. |
| **Every gateway's word, or else a lease that half of the holders can renew** | yes | yes | yes | It needs clocks' rates, and stops a gateway that has neither the catalog nor half of the holders. |

The holders are the right third party because a gateway without them has no frames to lose. The fast path matters as much: without it every deletion
would take over 3 s, and would fail whenever half of the holders were down. While the catalog answers, the lease costs no message.

## What I got wrong on the way

- **Holders need only keep a revision number**, I thought, and a gateway that is behind it waits. But then a deletion stops the frames of other datasets
  on a lagging gateway, and for good if the catalog dies next. So recalls carry their content, and are signed.
- **A restarted holder can be told again.** By whom? The gateway that tells it may be the stale one. Instead a holder says how far back its memory is whole,
  and counts only if that reaches the gateway's last renewal. This needs no disk, so wipes and rollbacks need no further thought.
- **Waiting inside the `DELETE` is enough.** Its gateway can die in the wait. The client then gets a 404 elsewhere, makes the dataset again, and the first fault is back.
  So the recall is a record, which any gateway settles, and which blocks the name.
- **The holders that a gateway still hears are the electorate.** Then the near side of any partition is unanimous. The set is frozen when the catalog last answered.
- **A gateway without a lease can hold requests for a whole term**, to look like a stalled one. In a partition between real sites that made ten frames late, since the
  admin token's probes were still answered. It now hangs up after half a second, and so does its `/healthz`.

## A gateway that starts without the catalog

It could load a copy from its disk, or from another gateway. A copy on disk has no lease, and no holder can renew one across a restart without agreed
clocks. A copy from another gateway would be sound, but needs that gateway to be up, and then clients already fail over to it. So it hangs up, as before.

## Retiring a gateway

A gateway that was switched off for good stayed on the list, so every recall took the slow way. Just deleting its record is unsafe: if it is only cut off, the
holders go on renewing its lease, while recalls take the fast way and never reach them. So retirement is a recall itself, and until that is settled the others
still wait for that gateway. A tombstone would keep it out for good, but would need a second command to undo a mistake. Restarting it does that now.
