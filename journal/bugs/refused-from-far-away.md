# From 280 ms away, the viewer's views are refused on an idle cluster

- **Found by.** The viewer's and clients' tester, a model.
- **How it showed.** Over HTTPS at 100 Mbit/s, 940 × 719 with a limit of 2 s was refused up to 12 times running, though
  such a frame takes 0.4 to 1.5 s. In other runs none was.
- **Cause.** By reading: a look that the gateway has not seen is given 1 byte a pixel, which TCP's slow start needs over
  five round trips for. From so far the probe does not open the window, and a refusal sends no picture to learn from.
- **Still open.** The suggested limit, about 2.7 s, is admitted. The guess at an unseen look's size has the expected
  failure `KnownIssues.AnUnseenLooksSketchThatCompressesWellButComesSlowlyIsRefusedNeedlessly`. No test has the distance, since a relay
  on loopback hides it from TCP.
- **What failed.** Having the viewer ask for a picture of 480 pixels first. It came, but the whole one was still refused
  twice, so that was undone. Stating the link's rate would not shorten slow start.
