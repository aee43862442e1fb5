# The advised `ls -v` put t0.5 before t0.25

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** The shell's order was refused, and the advised one was saved, with exit code 0.
- **Cause.** `ls -v` reads 0.25 as two whole numbers. Only a sort as text was looked for.
- **Fix.** Fractions that fall in a list that rises as versions are refused too, and that advice is not given for them.
  If one of them is like 3.10, they are all read as pairs of whole numbers.
- **Test.** `tests/cluster/test_importers.py`: `test_numbers_with_a_point_must_not_be_sorted_as_text_or_as_versions`.
- **What failed.** At first that refused `run1.8 run1.16 run1.24`. Letting every list with one whole part pass let
  `t1.5 t1.25` back in. Now only three or more whose last numbers count evenly do. Others, such as `run3.9 run3.11`, must
  be loaded one at a time.
