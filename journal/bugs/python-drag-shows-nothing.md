# Python's Stream shows nothing while a distant drag lasts

**Found by** a model testing the clients.

**How it showed.** At ten views a second and 120 ms, no picture came for 5 to 16 s. A bare WebSocket got 62.

**Cause.** A `Stream` drops every frame but those of its last request.

**Still open.** It should pass such frames on, marked as outdated. That changes what its iterators give, and is untried.

**Test.** `test_a_distant_drag_shows_pictures`, an expected failure.
