# Secrets without dates

## The problem

0.3.0 let any gateway replace the admin token by restarting with another file. So the cluster had to judge which of two tokens was the newer,
from files' times, notes on gateways' disks, records in the catalog and a vote of the holders. Members' seats were ordered by certificates' dates, and
users' tokens were copied to gateways and holders, so that a catalog that had gone back could be given them again.

`gateway/access` grew from 888 lines to 3,300 that way, and six tests were still expected failures. In the plainest of them an old folder is copied over a
gateway's keys, which is exactly how a token was replaced. No rule can tell those two apart.

## Options

Only the last was built.

| option | why not |
|---|---|
| More rules | The two cases above are the same bytes on the same disk. |
| A counter in the site, signed into each gateway's certificate | It orders tokens, but someone must remember the highest number. After a lost catalog that is a vote of the holders again. |
| The token's hash in each gateway's catalog certificate, with a new authority for each token | It works, but the site must note apart which token its authority is for. |
| The hash in the authority's own certificate | Chosen. One authority is one token by construction, and `dlvr keys` sees a change by comparing the two. |

The hash is in an extension, since a subject is sent to any TLS client. The members' list and `revoked` are hashed beside it. What remembers the present token is now the
members' configuration, which no loss of data touches. The price is an install on five members, where there was none.

## Users' tokens

A known loss puts one key, and every token with an older revision is void. Nothing is swept, so there is no moment at which half of them are.

The plan was to delete the holders' lists of revoked tokens too. That was wrong. Members that return from whole images look intact, and no block need have been
saved since, so only such a list shows the loss. A watermark in its place must be signed, or a holder could void all tokens, and must be ordered across restores, or a late holder
would void the new ones. The set of hashes needs neither: a holder cannot guess the hash of a valid token, and sets merge by union.

## Sites of 0.2.0

Their holders' certificates name no host, and last ten years. We looked for a mark by which to refuse just those sites. There is none: the authorities of 0.2.0 and 0.3.0 have the same
fields, and a renewal by 0.3.0 leaves the same files. So the first renewal asks the operator.

## What was run

A site of five members, two gateways and three holders on loopback was made by 0.3.0, and upgraded one machine at a time, once by a renewal and once by a new site.
Then its admin token was replaced. The dataset drew, a user's token worked and a revoked one did not, and no member set its disk aside. All five voted within 1.4 s of the last install.
