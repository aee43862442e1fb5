# Copying a dataset

## The problem

After a known loss of the catalog, older datasets take no new bytes. A load that was under way must go on somewhere, and its earlier files may be gone. So the saved blocks must get into a new dataset, in such a way that repeating the load finds them saved and alike.

"Alike" is the hard part. A block's fingerprint covers its four levels with their borders, and those came from the margin that was uploaded with it.

## Options

Only the last was built. The others fail by argument, so they have no figures.

| option | why not |
|---|---|
| `dlvr derive` with the expression `source` | It turns ±Inf into NaN. It also cuts margins from the neighbours, which an unfinished timestep lacks. |
| A client reads each block and uploads it | A read gives no margin. All voxels would pass a gateway twice. |
| The new dataset refers to the old one's packs | It costs no room. But a restore can forget the reference, and deleting the source would then destroy the copy. |
| Holders store the coded levels again under the new id | Chosen. |

## How it works

`CubeMaker` is what `derive` had for giving cubes to three holders, replacing a stuck one, reporting progress and recording. Both commands now use it. The copy's order goes to the holder's `Copier`, which repair uses: it reads its own disk first, and then peers. It decodes each level once, to check it and to make the summary, hash and sums, and writes the coded bytes as they came.

A cube goes to the holders of the source's cube, so a healthy cluster sends no voxels at all.

`derive` had its own message to call an order off. Calls have since learned to stop by themselves, so it was deleted.

## Smaller decisions

- **The copy records its source's id.** My first plan was to treat any dataset with the same description as an earlier attempt. But runs often have the same description, and a mistyped name would have filled one run's empty timesteps with another's.
- **It also takes the count of appended timesteps.** Otherwise the first load's description, with fewer timesteps, would be refused by the copy and accepted by the source.
- **It joins no family unless asked.** Beside its source, it could not be given other times than the source has. Beside the source's neighbour, it would be tied to a dataset that is probably sealed, and about to be deleted.
- **Blocks out of reach hold no others back.** A copy is wanted just when holders have been written off. It copies the rest, and then fails with their number.
