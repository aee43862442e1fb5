# A small frame with a large manifest was late on a narrow link

**Found by** the clients' tester, a model.

**How it showed.** A 160² frame of 32,664 blocks, on 5 Mbit/s with a limit of 500 ms, was late three times in five. At 161² it was refused, rightly.

**Cause.** The command line and Python measured no link for such a picture, so the gateway planned for 100 Mbit/s. They forgot the manifest, which has no bound in pixels.

**Fix.** They measure before their first frame of any size.

**Cost.** A first small frame waits for that too: a few milliseconds nearby. That frame is now refused on that link at 300 ms too, where it had come in time.

**Test.** `test_the_link_is_stated_for_a_small_picture_too_since_its_manifest_may_be_large`
