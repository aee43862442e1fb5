# Unknown is a third result

A gateway answers from its copy of the catalog. When it could not catch up, it used to go on as if it had. Now catching up returns a `Freshness`, and dropping one fails the linter.

## What a gateway without the catalog says

| option | trouble |
|---|---|
| Stop serving | Frames and reads are promised while the whole catalog is down. |
| A 404 with the reason `from_memory`, as in 0.4.0 | Programs go by the status, and none tried another gateway. |
| Refuse every list | The viewer could not open during an outage. |
| **Serve what it knows, mark lists, and refuse in place of any denial** | Chosen. It adds a cause of 503 that the API did not have. |

## Where silence was an answer

| place | it became | now |
|---|---|---|
| A series of all timesteps, `derive`, `beside` | a shorter list | 503 `from_memory` |
| An unknown dataset, timestep, block or `dataset_id` | 404 or 409 | 503 `from_memory` |
| An unknown token | 401 | 503 `catalog_down` |
| Datasets, a description, saved blocks, holders, tokens | an old 200 | the header `Dlvr-From-Memory` |
| The status | "up" and "current" | neither |
| A read or reduction that finds no copy | `no_live_copy`, or missing blocks | `from_memory`, unless the places are current |
| A silent holder in `…/holders` | no copy | asked again, or 503 `holder_busy` |
| Another gateway's refusal in `dlvr status` | a healthy gateway | named |
| One gateway silent and the next refusing, in a client | a certain refusal | no answer, or an unknown outcome |
| A returning holder's join, and the admin's token | served from memory | the same, on purpose: neither denies anything |

## What is left

- [Frames from remembered places](bugs/frames-from-memory.md) still lack a block if all three of its former holders are down.
- A frame that states no timestep gets the first that the gateway knows to be ready. Its manifest names it.
- The viewer uses a list from memory, if no gateway has a better one, with no notice of its own.
- This list covers the catalog's callers. Holders' notes are in [generations](generations.md). The rest of the holders, and the viewer, have not been searched line by line.
