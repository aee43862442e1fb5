# Figures were upside down, and an inset's scale bar was false

- **Found by.** A model testing the commands.
- **How it showed.** With `image.origin: lower` a frame was mirrored. In a zoomed inset, "200 km" was 50 km long.
- **Cause.** `imshow` took its origin and aspect from the settings. The bar took the axes' limits for the picture's.
- **Fix.** A figure of dlvr's own is built, drawn and saved under Matplotlib's defaults. In the user's axes, all that
  changes a picture's meaning is stated. The bar goes by the length of a pixel.
- **Cost.** Fonts and `savefig.dpi` from the settings now apply only to figures that the user has made.
- **Test.** `python/tests/test_figure_settings.py`.
