# A picture stayed Current after its colours' dataset was replaced

- **Found by.** A model testing the viewer.
- **How it showed.** The field of Colour by was deleted and loaded anew. The old pixels stayed Current, under the new
  field's unit.
- **Cause.** A view held its own dataset's id, but only the name of the second field.
- **Fix.** Views and links hold both ids. Frames, sharper frames and the colour bar are matched by them, and the loss of
  either dataset gives Deleted, with a button for the new one.
- **Cost.** None. Older links lack the second id, and take whichever dataset has the name.
- **Test.** `tests/cluster/test_viewer_changes.py`.
