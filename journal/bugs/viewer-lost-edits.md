# The viewer lost layers and views, or could not open a dataset

- **Found by.** A model testing the viewer.
- **How it showed.** Raising Layers replaced the placed ones. A visit to another grid reset the camera, box and time. A
  dataset whose remembered Colour by had gone gave an error until a reload.
- **Cause.** The slider always sent a bare count. Only the view on show was handed on to the next dataset. A remembered
  view was sent as it was.
- **Fix.** New layers go into the widest gaps among the placed ones. The last view is kept for each grid. A view opens
  without colours that it cannot have, and says so.
- **Cost.** None.
- **Test.** `tests/cluster/test_viewer_changes.py`.
