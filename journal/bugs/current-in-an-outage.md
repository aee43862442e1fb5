# The viewer was green during an outage

- **Found by.** A model testing the viewer.
- **How it showed.** With 9 of 12 holders dead and a short limit, a coarse picture was Current, and blamed load or the
  limit. An idle page stayed Current with every gateway frozen.
- **Cause.** Both the gateway's cause and the viewer's state went by failure events, and a frame that never plans finer
  work has none. An idle page ignored its failed looks at the catalog.
- **Fix.** A coarse frame's cause is also `failed_holders` if a visible block has no live holder, or if half of the
  visible blocks' copies are on failed ones. The viewer calls such a frame degraded, and draws it again when holders
  return. After a failed look it asks each gateway for a sign of life, and says Not connected if none gives one.
- **Cost.** A walk over the visible blocks for each coarse picture. With under half of the copies lost and no block
  wholly, the cause is still the busiest resource.
- **Test.** `tests/cluster/test_viewer_outages.py`.
