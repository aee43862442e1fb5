# Holders learn which uploads were saved

A holder knew that it had a copy, but not whether the catalog had ever recorded it. Two [bugs](bugs/forgotten-block-is-replaced.md) came of that: a recovery could not choose between a saved block and
what a refused upload had left, and nothing showed a loss of the catalog if the gateways had lost their disks too.

**The invariant.** A receipt exists only for content that the catalog has recorded. A gateway sends it to the upload's three holders after the commit, and answers once they have synced it. Repair sends one to each new holder.

| rule | why it is safe |
|---|---|
| Of several contents, those with a receipt beat those without. | Content without one was either refused, or saved after the first had been forgotten. In the second case its receipts must all be lost too. |
| A copy with a receipt is recovered however few holders have it. | It is not the leftover of a refused upload. |
| Before an upload, a gateway looks up each holder's newest receipt of each dataset. If the catalog lacks one, it sets `unsure`. | A catalog that goes back loses its newest records first. What follows is the search that any other sign starts. |

A missing receipt proves nothing, so 0.2.0's blocks and a holder that fails to answer all leave the old behaviour: a warning, and no guess. That is why an upload does not fail for want of one.

**Cost.** One more round trip and sync for each commit, and 32 bytes for each copy. With a round trip of 40 ms and disks in memory, a small block's `PUT` takes 150 ms in place of 108 (medians of 40, two runs each, on a busy machine). A gateway's first upload waits up to 2 s for a holder that it has not yet heard.

**What went wrong.** The first version read a file of receipts in one piece, so a damaged size stopped its holder at every start. A tester, a model, found that:
`test_forgetful_catalog.py::test_a_holder_starts_though_its_receipts_have_a_damaged_size`.

| not built | why |
|---|---|
| The older or the newer copy wins | A refused upload can come before the saved one or after it. |
| A flag in the pack | A start reads most packs' tables from their names or from the listing, and never opens them. |
| The upload's own three holders refuse other content | A catalog that has forgotten the layout picks other holders. |
| Ask every holder before each timestep's first upload | Every load would wait for the slowest holder. The newest receipts travel with the notes, which are sent anyway. |

**What is left.** If the catalog forgets a block [without any sign](bugs/recovery-misses-the-last-copy.md) while all three of its holders are down, other bytes are accepted, and both contents have receipts. Both are kept.
A recovery that meets two such contents records neither. Receipts of two commits can also pass each other, so a loss of only the last few milliseconds can hide behind the other's.
