# Who says "Current", and whose settings are whose

## The problem

In 0.3.0 three modules set the viewer's state, and the last to write won. Recolouring a slice from voxels in memory wrote
"Current" over the notice of a revoked token. A view named its dataset only by name, so a dataset that was made again came
under the old colours. And a view did not record which settings the user had made, so each control guessed what to drop.

## The design

- `verdict.js` derives the state from the token, the dataset, pending edits and the newest request, in that order. No success
  can overwrite an earlier one of those.
- A view and its link hold the dataset's id. A frame of another id is never shown.
- A view holds the user's own settings beside the complete ones. One table says what is derived from what, and the user's
  settings are laid over the rest. This replaced a list of "layers that the gateway spaced" in the tab's storage.

## Options that were not built

| option | why not |
|---|---|
| Poll the datasets more often | It narrows the gap, and does not close it. |
| Follow a remade dataset by itself | Someone who compares two runs wants the old colours, and someone who loaded another field does not. The notice offers both. |
| A flag for each setting, in place of the user's values | A range of -1 to 5 would not outlast a look at the log scale. |

The cost is one more round trip when the dataset changes or a slice is recoloured, and a call for the status every 2 s (30 ms for
each holder in larger clusters). An idle page still learns of a deletion or revocation only at its next call.
