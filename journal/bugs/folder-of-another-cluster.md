# A folder from another cluster was recovered into a healthy one

- **Found by.** A model testing disks.
- **How it showed.** One reused machine brought a dataset with foreign voxels, voided all tokens, and had the cluster wait for holders that it never had.
- **Cause.** Nothing in a folder said whose it was.
- **Fix.** A folder notes the certificate authority under which it last joined, and the catalog lists its own. Any other holder with data is refused, and exits.
- **Cost.** A new site together with an empty catalog needs one file deleted on each holder.
- **Test.** `tests/cluster/test_foreign_folders.py`.
- **Still open.** A folder that 0.4.0 or an earlier release wrote last says nothing, and is let in.
