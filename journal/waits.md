# Every wait, and what ends it

The list comes from a search of the nodes' code for waits without a time, `Time::max()`, shares and joined flights.

## Calls

| call | ends at |
|---|---|
| A frame | Its limit. |
| A change of a description, token or node | 18 s. It says `outcome_unknown` then. |
| An upload, a loader's plan or commit, a read, a list, a description, a histogram, the status | One `Deadline` of 60 s, or its client's leaving. |
| A reduction or derivation | Its client's leaving, or a time without progress. It may rightly take hours. |
| A drain's check | 30 s. It then says that it is still checking, and the next call joins the same check. |

We weighed three kinds of deadline for uploads and reads. A fixed one refuses large blocks on narrow links. One that grows with the bytes lets a large block wait minutes for the catalog. So the clock stands still while voxels move or queue for the link, and those waits end by the next table.
60 s leaves room for a catalog that takes 1.2 s a call. dlvr's own clients try again after 30 s or more, and hanging up ends the first call.

A refusal other than `outcome_unknown` means that this call has recorded nothing, and never will. Its copies stay set aside on holders, and a recovery of a lost catalog can still record them.

## Waits with no time of their own

| wait | what ends it |
|---|---|
| A body, or an answer that is not read | 20 s without a byte; 10 s under 64 kB/s if another user waits; the token's or lease's end |
| Room for a block | 45 s for users. The admin's calls, and large lines of reductions, wait for those ahead, which these rows end. |
| A turn on the link to the holders | Those ahead. An upload now gives its turn up before it waits for the catalog. |
| A call to a holder (`Roster::while_up`, hedged reads, a peer's cut) | Its time-out, which only moving bulk puts off, the holder's failure, or an upload's stop token |
| A holder's queue for its disk | A put, read or check whose caller has timed out, stopped or hung up is not begun. A hung disk is given up after 30 s. |
| A holder's copying for repair or regions | Each source's time-out. Once its caller has timed out or hung up, it saves what is on its way and asks for no more. |
| A holder's memory for reductions, derivations and copies | Those ahead, which their callers can stop |
| A holder's memory for answers | Those ahead. One that its caller leaves unread for 5 s ends with its connection. |
| The block writer's queue, `Catalog::edit`'s turn, a probe, joined loads of pages, layouts, summaries and notes | The call to the catalog or holder that is under way, which ends after 8 s or its own time-out without a byte. The user's call leaves at its deadline. |
| Loops that wait for work: revocations, regions, absences, the election, the loading of pages | Nobody waits for them. |
