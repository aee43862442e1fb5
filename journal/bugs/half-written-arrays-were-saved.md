# Half-written files were saved for good

- **Found by.** A model testing the commands.
- **How it showed.** A `.npy`, raw or BOV file that its writer had sized first was saved half as zeros. HDF5 and Zarr that lacked a chunk were saved if their
  fill value was NaN.
- **Cause.** Only three formats had tests for it, and those were skipped if the fill meant no data.
- **Fix.** Every format that can be sized first is tested for holes or for planes of zeros at its end. An absent chunk counts whatever it reads as.
- **Cost.** A dense field that truly ends in two planes of zeros needs `--sparse`.
- **Test.** `test_unfinished_files.py`. Ranks' boxes of zeros with no hole [came later](zeros-of-several-ranks.md).
