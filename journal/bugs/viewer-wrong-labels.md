# The viewer put one dataset's labels on another's picture

**Found by** the viewer's tester, a model.

**How it showed.** A link to a dataset that was newer than the page's list, or a drag after the dataset was made again, kept the old colour bar, time and box.

**Cause.** Labels were looked up by name, in a list that was up to 5 s old, and only when a frame came.

**Fix.** A manifest now has `dataset_id`, which is a new key of the format. Labels come from the description with that id, and are hidden until it is known. Slices ask by id too. To fetch the list after each frame would have needed no new key, but would have delayed every picture of a drag.

**Test.** `test_a_remade_dataset_never_wears_the_old_ones_labels`, `test_a_link_to_a_dataset_that_is_newer_than_the_page_gets_its_own_labels`
