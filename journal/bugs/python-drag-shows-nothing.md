# Python's Stream shows nothing while a distant drag lasts

**Found by** a model testing the clients.

**How it showed.** At ten views a second and 120 ms, no picture came for 5 to 16 s. A bare WebSocket got 62.

**Cause.** A `Stream` drops every frame but those of its last request.

**Fix.** An iterator that is waiting for its first picture when its request is replaced goes on waiting, until that view or a newer one is answered. It gives the picture, marked `is_outdated`, only if no newer one has come. Handing such pictures to the newest iterator was rejected: programs take all of its frames to be of their own request.

**Test.** `test_a_distant_drag_shows_pictures`.
