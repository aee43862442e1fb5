# An abandoned deletion destroys the name's next dataset

**Found by** a model testing the core; a model trying to break the gateways' fixes then showed it for appends and uploads.

**How it showed.** A plain HTTP client's packets were lost for 5 s. It gave up on a `DELETE` and closed, deleted elsewhere, and loaded the dataset again. The old call then deleted the new data from every disk.

**Cause.** TCP sends the request again after `close`, and the FIN only a round trip later. In between the client seems present. Also, a socket that the gateway had closed itself never counted as hung up.

**Fix.** Before a change that names no `dataset_id` or `as_of`, the gateway sends the first byte of its answer and waits for the acknowledgement. A closed socket answers with a reset. A call that comes within 200 ms of the connection or the last answer cannot have been sent again, and is spared this.

**Cost.** A round trip, and a delayed acknowledgement, for such a call.

**Not chosen.** Refusing bare deletions would break programs that follow the manual.

**Limit.** A proxy acknowledges for its client. The manual says to pin the call there.

**Test.** `test_abandoned_changes.py`.
