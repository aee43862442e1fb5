# One state for a catalog that may have gone back

0.3.0 had three marks (`unsure`, `forgetful`, `unheard`), a search of the holders at each upload, and four checks on holders' notes. Each guarded
one call, and every other call went on answering from the old catalog. Tests showed six faults: saved data got a 404 under a status that said all was well,
other bytes took a saved block's place, 0.2.0's blocks were kept back for ever, sound copies were unreadable, the status counted copies that did not exist,
and a gateway denied new data from memory without saying so.

Now there is one state, and one function without I/O says when it ends (`src/gateway/recovery/verdict.h`).

## What is enough after a cold start

Members that start from old images look intact, so every cold start begins the state. The difficulty is to end it. Save a block on three holders while all others
are down, put the images back, and start only the others: that is bit for bit a power cut which three holders did not survive.

| ends when | trouble |
|---|---|
| a gateway remembers nothing newer | It may come from the same image, or be wiped. This was 0.3.0's rule. |
| every holder is listed | On 600 loaned machines, never. |
| the unlisted holders lie in under three groups | Sound, since any one receipt shows a loss. But with 5% of 600 away it never holds either. |
| most holders are listed | Opens at once in the case above, if there are seven holders or more. |
| holders hold a watermark of the catalog's revision | To be sound it must reach most holders before each upload is acknowledged, which the contract of three holders forbids. Sent lazily, it does not help in the case above. |
| **under three groups, or a majority and the grace period** | Chosen. The first part takes 50 to 90 ms on six holders. The second gives up a holder when repair does. |

What is left open is in the [manual](../docs/recovery.md#limits). Holders that were gone before the cold start do not count against the majority, or a pool
whose machines come and go would one day never open.

After a known loss, two of a block's holders may have been wiped as well, so nothing less than every holder will do. Listings add up in the catalog, since all holders are never up at once.

## Smaller choices

- **A holder's news is not yet a loss.** A receipt whose copy is unreadable stays for ever. If it began a full recovery, each reconnection would void all tokens. So it has
  that one holder listed, and a loss is concluded only when something is about to be put back.
- **Uploads get a 503, not a 409.** To a loader a 409 means that other bytes are saved.
- **Writing off is not draining.** In 0.3.0 it was, so the last holder of a third group could not be given up.
- **A place with no copy is vacant** (`kNoHolder`). Repeating a holder in the record would not do, since equal ids mean "not saved". Frames do get the first holder repeated, so the scheduler needs no new case.
- **No block comes back while three groups are awaited,** as in 0.3.0. On a large pool that is always, so its operator has to write the absent ones off. We first believed receipts
  meanwhile. After an accepted loss a block can have two contents with receipts, and a test then read the older one. Its holders had been away when it was given up, so nothing marks it.
- **The mark of a cold start follows the quorum.** It is a write, and etcd serves gateways as soon as it takes one. To close that gap, members would have to run
  a first election on other ports, or each gateway's start would have to begin the state, which stops uploads whenever three groups have a holder away.

## A wrong guess

The change was expected to save several hundred lines. It deleted about 1,000 and added as many. The search at each upload went, but an explicit write-off,
the rule for cold starts, vacant places and the check of each returning holder are new, and the rebuilding itself stays. One more mechanism could now go: a drain's handing on
of copies that are on no record, about 200 lines. The drain would then have to wait for `dlvr recover` after any abandoned upload.
