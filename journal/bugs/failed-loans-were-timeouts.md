# A loan that failed was called a timeout

**Found by** a model reading the code behind `colour_by`, and then shown on real processes.

**How it showed.** All of these need colours that lie apart from the first field.

| case | what came |
|---|---|
| Live holders had lost all copies of the colours, or of the first field | A hole with `timeout` events for the drawing holders, after the whole limit |
| The only drawing holder had lost its own copy of the colours, and two others had them | A hole |
| 24 frames at once, with one lender | It turned calls away, and 679 of 748 tasks were handed back as too late |
| No catalog, and work that really was too late | It was taken for moved colours, which cost the pass its events |

**Cause.** A holder answered `declined` for any loan that brought nothing, and the gateway had to guess why. It also named no lenders for colours that the holder should have had.

**Fix.** A holder that lacks its own voxels answers `absent`. If every lender has answered without some colours, it lists those blocks. The frame then asks those lenders no more, and if none is left, the events name the colours' holders.
A holder that answers `absent` for a single block is asked once more, with lenders. A borrower makes no more calls than a lender takes, and asks a busy one again.

**What failed.** At first a borrower only asked again, every 160 ms. Turning away 28,000 calls took all of a slowed lender's processor, and no loan came in 60 s. All 24 frames were black, where they had been whole.

**Cost.** One more round trip for each holder that lacks a block of a coloured frame. The list travels in a field that `absent` already had, so the protocol's version stays. A holder of 0.4.0 sends none, and its failed loans are timeouts.

**Later.** A lender that the gateway heard, and the borrower could not reach, still made a `timeout` of the borrower. A holder now answers `unreadable` if it lacks colours and a dial failed, or a connection broke.
It then gets a `failure`, and another holder is asked. A dial that only used up less than 0.5 s does not count. Nor does a call that is not answered, since a slow lender looks the same, and the time has then truly run out.

**Tests.** `test_colours_apart.py`, and `WithoutTheCatalogWorkThatComesBackForLackOfTimeIsNoSignOfMovedColours`.
