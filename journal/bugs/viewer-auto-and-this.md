# The viewer kept a complaint after Auto, and refused `this * 2`

**Found by** a model trying to break the viewer's fixes.

**How it showed.** "Range must rise" stayed over an automatic range. Measure looked for a dataset named `this`.

**Cause.** Only a changed field ended a complaint, and `this` counted only by itself.

**Fix.** Auto ends it too, and the word is replaced wherever it is a name.

**Cost.** Within an expression, a dataset named `this` needs backticks.

**Test.** `test_viewer_changes.py`.
