# Saving over a file ignored its rights, or changed them

- **Found by.** The clients' tester, a model, which ran both releases as an ordinary user.
- **How it showed.** Python replaced a write-protected file, took a shared one from its owner and its hard links, and failed in a closed or sticky folder.
  Both Python and the commands dropped a file's ACL, and gave its mask to the group. 0.2.0 did none of this.
- **Cause.** [A draft is renamed over the file](failed-save-spoils-the-old-file.md). That asks the folder's rights, not the file's, and brings the draft's owner and ACL.
- **Fix.** The draft is renamed only if it has the file's owner, group, count of names and extended attributes. Otherwise the whole draft is copied into the file.
  A file or folder that the user may not write gets no draft.
- **What failed.** `os.access` asks the real user's rights, so after `seteuid` a protected file was still replaced. Python now opens it.
- **Cost.** A disk that fills during that copy spoils the earlier file, as does any failure in a closed folder. The draft passes through memory.
- **Test.** `test_drafts.py`; `test_render_command.py`: `test_saving_neither_drops_an_acl_nor_adds_one`.
- **Later finds**, of the next tester, a model. Copying while the draft kept its room filled a disk that had enough. Under umask 177 the draft's folder could not be entered.
  A movie's folder still lost write-protected frames. Each is fixed, with a test in `test_drafts.py`.
