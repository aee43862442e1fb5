# An emptied holder passed for whole in an empty catalog

**Found by** a model testing the operator's tools, in two ways.

**How it showed.** The catalog was lost, and one of a block's holders was emptied. Writing off the other two needed no `--accept-loss`, and other bytes replaced the block.

| cause | fix |
|---|---|
| The gateway's disk was lost too, and the emptied holder joined first. A catalog without datasets told every holder that it lacked nothing. | That word is kept back until the first dataset's description goes out, and dropped if a recovery begins first. |
| For a new site, the manual has each holder's file `cluster` deleted. That also held the mark of an emptied folder. | The mark is in a second file, `gaps`, too. |

**Cost.** A holder that is down while a new cluster gets its first dataset counts as emptied until its first audit.

**Test.** `test_former_holders.py::test_an_emptied_holder_still_counts_in_an_empty_catalog`.
