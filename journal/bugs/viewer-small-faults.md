# The viewer's messages vanished, were cut off or used the API's words

- **Found by.** A model testing the viewer.
- **How it showed.** An input's error went with the next frame, and named `transfer.range`. A degraded picture's footer
  was cut off. A link that a remade dataset could not show did not say that it was remade.
- **Cause.** Every picture cleared every message. Refusals were shown as they came. The footer had one line.
- **Fix.** An input's error stays until the next input or its button. Keys are put into the panel's words. The footer
  wraps, within a fixed height: one that grew would resize the picture and so draw it again. A link's refusal names the
  remaking.
- **Also.** Measure refused the word `this` that its placeholder offers. From here gave its value only as a tooltip,
  which a tap does not show, and spread a diverging map over its own extremes. It now writes the value below the
  picture, and keeps zero in the middle if the view does.
- **Cost.** In windows up to 1100 pixels wide the footer takes 34 more.
- **Test.** `tests/cluster/test_viewer_changes.py`.
