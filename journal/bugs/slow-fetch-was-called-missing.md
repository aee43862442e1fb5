# On slow links, a reduction called live blocks missing

**Found by** a model testing the core.

**How it showed.** Two fields lay on different holders, which lent 1 Mbit/s. With every holder up, statistics of their product were refused, or with `allow_missing` had a count of 0.

**Cause.** A batch had a fixed patience, blind to its holder's fetches, and those ran on after it had ended. With `allow_missing`, whatever was left over was listed, even if a search had just found its copies. That search covered only the first 512 blocks, and gave holders 1 s.

**Fix.** A batch that fetches lasts while its holder is up, for an hour at most. The holder ends fetches that do not move for 10 s, or are no longer wanted.
Before any block is listed, every live holder is asked for it and is waited for. A block that one of them has is refused with `holder_busy`. One whose holder has been down for under 10 s is waited for.

**Wrong guess.** That the holder must send word of its progress. That takes a new message, and others take over an overdue batch anyway.

**What failed.** A first test had links of 0.2 Mbit/s. Holders then seem down for moments, which showed the last rule's case, but is below what an owner can lend. The tests slow only the holders' calls to each other.

**Cost.** A holder that is up but stuck can hold up a block that nobody else can do for an hour, and not for a minute. A call with `allow_missing` is now refused where it gave a wrong list.
A reply that has begun is not taken back.

**Tests.** `test_slow_peers.py`. None shows the search beyond 512 blocks, or the ending of unwanted fetches.
