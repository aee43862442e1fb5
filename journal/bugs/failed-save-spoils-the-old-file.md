# A failed `dlvr render -o` or `dlvr read -o` spoiled the earlier file

- **Found by.** The clients' tester, a model, by reading.
- **How it showed.** With a limit on file size, the earlier file became the start of the new one. Beside that, `-o
  /dev/stdout` mixed the report into the picture, and Python saved nothing to a descriptor of a file that has no name.
- **Cause.** `write_output` truncated and wrote in place, and knew the standard output only as `-`. Python's `replacing`
  followed a descriptor's link to a name.
- **Fix.** A draft in the same folder is renamed over the file that the links lead to, and takes its mode. Devices,
  pipes and descriptors are written in place, as is a file whose folder allows no draft or rename.
- **What failed.** The rename took a file from its owner, its group and its hard links, as the next tester, a model,
  found. Such a file is written in place too: `test_saving_keeps_a_files_other_names_and_its_owner`.
- **Test.** `test_render_command.py`: `test_saving_leaves_the_whole_new_file_or_the_whole_old_one`. `test_figures.py`:
  `test_a_frame_can_be_saved_to_a_file_that_is_open`.
- **Left.** Nothing is synced, since a busy disk would hold up a frame. A kill during the write leaves a `.draft-`
  folder.
