# A saved frame lost settings, or was wrongly said to have other data

- **Found by.** A model testing the commands.
- **How it showed.** `lighting={"specular": 0}` moved the lamp, and a new colormap reset the range of `colour_by`.
  Adding `--colour-by` warned of other data.
- **Cause.** Python merged only the camera and the transfer function. A frame's `data` covers both of its fields, and
  was compared whatever they were.
- **Fix.** Every object is merged, but a cut of another shape or another field's colours replace the old. When the
  colours' dataset differs, the clients have the gateway resolve the saved request and compare that. One identity for
  each field would not serve the frames that are saved already.
- **Cost.** One more call for such a frame, outside its limit. If the saved frame's colours have been deleted too,
  nothing can be compared.
- **Test.** `tests/cluster/test_redrawing.py`.
