# With the catalog paused, `dlvr ingest` gave up after 24 s, not 10

- **Found by.** The clients' tester, a model, as a lead.
- **How it showed.** It still does: one run took 33 s, and ended with exit code 1 and the cause.
- **Cause.** The 10 s count from the first refusal, and the last call is waited for. A gateway takes its time to refuse,
  since it waits for members that hang.
- **Fix.** None in the program. The manual had the figure for a catalog that is down, and now has both. To give up
  sooner would save nothing, and fail loads that now outlast a stall.
