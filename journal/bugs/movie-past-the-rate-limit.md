# A long orbit of small frames ended with a 429

- **Found by.** The clients' tester, a model.
- **How it showed.** `dlvr.orbit(frames=720, width=64)` failed part of the way, with a user's token.
- **Cause.** It asked for more than a user's 60 frames a second.
- **Fix.** Orbits and sweeps ask for at most 50.
- **Test.** `test_movies.py`: `test_a_movie_keeps_within_a_users_frames_a_second`.
