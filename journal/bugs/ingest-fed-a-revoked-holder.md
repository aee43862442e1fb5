# A running `dlvr ingest` went on sending to a revoked holder

- **Found by.** A model testing the operator's tools.
- **How it showed.** After `dlvr keys revoke h3`, h3 was sent up to 59 MB more of a volume of 67.
- **Cause.** The loader kept a timestep's plan to its end, and dropped a holder only if that failed.
- **Fix.** Every plan names the revoked holders. The loader asks again every 1.3 s, and starts no batch on an answer that is over 4 s old. Batches that are already queued on the link still go.
- **Cost.** One small call in that time for each open timestep, and sending pauses while a gateway takes over 4 s to answer.
- **Test.** `test_ingest_after_revocation.py`.
