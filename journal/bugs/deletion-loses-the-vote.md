# A restore undid a confirmed deletion, sometimes in silence

- **Found by.** Models testing rollbacks and restores.
- **How it showed.** With one of three holders off, or after some earlier drains, the deleted voxels were served again, and the successor was left as `NAME-ID`. Only the director's `dlvr recover` warned.
- **Cause.** A deletion needed three holders' notes, and those of a lost vote were erased. The warning lived in one gateway's memory, and names came back only when the operator asked.
- **Fix.** Gateways sign deletions, so one note is proof. The pass that repeats one gives its name to the successor. The warning is in the catalog.
- **Cost.** A signature, of about 1 ms, for each deletion.
- **Test.** `tests/cluster/test_hidden_datasets.py`. The signatures have since given way to [hiding](../hidden-deletions.md).
