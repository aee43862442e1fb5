# A change names the thing that it changes

## The problem

A name is reused, so a call that has only a name may hit a later dataset or token. Testers lost datasets that way to [a proxy](bugs/held-up-plain-deletion.md) and to [the manual's own advice](bugs/repeated-deletion.md), and saw [deleted ones come back](bugs/late-copies-and-trees.md).
The options below were weighed by reading. Only the chosen ones were built.

## A deletion with only a name

Watching the connection cannot work behind a proxy, which acknowledges for its client. So such a deletion is refused if the name has a dataset. The watch stays for plain uploads, appends and creations, which the API promises to take with no key.

A revocation differs. A late one only costs a user a new token, while a refused one may leave a stolen token alive in a script that nobody reads. So it is refused only where it can go astray, which is once the name has had an earlier token. The mark of a lost token holds its user's name for that.

## The repeat of an unsettled deletion

| option | outcome |
|---|---|
| Advise a command with the id | It does not help an admin or a script that runs the same line again. |
| Keep the name taken until the deletion settles | It refuses loads that the healthy holders could take. And the deletion settles by itself, so the name can still be taken again before the repeat. |
| Mark the name when the answer is `unsettled` | Chosen. It costs a write only on that path. If nobody repeats the call, the name's next deletion needs `--id` once. |

A token gets no mark, since nothing may delay the revocation of the new one. Its advice has `--as-of`.

What remains is a caller who gets no answer at all, and runs the command again after somebody has loaded the name. The cluster cannot tell that from a new wish. `--id` can.

## Going on at another gateway

A copy makes its dataset itself, so its caller has no id at first. It sends `as_of`, learns the id from a line of progress, and gives that from then on. The second gateway refuses the first `as_of`, since the copy is newer, and the client then repeats with the id.

A free name used to count as changed by any deletion. A derivation checks its inputs before it creates anything, which can take minutes, so other users' deletions would have made it begin again without end. A gateway now remembers when each name was freed.
