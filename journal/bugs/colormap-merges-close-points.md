# A new colormap changed the opacities of points that begin at -1e30

- **Found by.** The clients' tester, a model.
- **How it showed.** A saved frame lost its layer.
- **Cause.** Points went to positions from 0 to 1 and back, where 0.5, 1 and 2 are all 1.
- **Fix.** If only the colours change, points keep their own values.
- **Test.** `Changes.ANewColormapKeepsPointsThatAreCloseTogether`.
- **What failed.** A new range or new layers still go through positions.
