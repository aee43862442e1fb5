# A holder replaces and deletes its owner's files

**Found by** a tester, a model.

**How it showed.** `dlvr join --data` took a folder with the owner's files. The holder replaced `identity`, and deleted `thesis.tex.unfinished`.

**Cause.** A store took every name in its folder for its own.

**Fix.** `dlvr join` refuses a folder that has files and has never been a store. Any holder refuses to begin a store where it would replace a file, and clears away only the unfinished files that have a store's names.

**Test.** `own_files_test.cpp`, and `test_a_folder_with_the_owners_files_is_refused`.
