# With a narrow way to the catalog, a frame that needed summaries was refused only at its limit

**Found by** the tester of the clients' record, a model.

**How it showed.** The gateway had 10 Mbit/s to the catalog, fast links to the holders, and too little memory for all summaries. 7 of 24 frames were refused after 0.5 to 1 s.

**Cause.** The time of the fetch was forecast from the link to the holders.

**Fix.** It is also forecast from the quickest of the last four fetches, of those at least half as large. So one stalled fetch among others refuses nobody, and a small fetch, which shows only the round trip, says nothing of a large one.

**What went wrong.** Small fetches were forecast too, but never timed, so one stall refused them for good. The tester of this fix, a model, found that. They now get no forecast.

**Limits.** The first such fetch after a gateway's start has nothing to go by. If that one stalls, the next is refused once.

**Cost.** A frame is refused if the fetch would take over half of its limit. The fetch goes on, so its repeat is not.

**Test.** `test_a_frame_is_refused_at_once_if_summaries_have_been_slower_than_its_limit`
