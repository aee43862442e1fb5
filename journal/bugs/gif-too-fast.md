# A GIF at 30 or 60 frames a second played 11 to 67% too fast

- **Found by.** A model that tried 0.2.0's Python client.
- **How it showed.** The movie was shorter than its frames and rate made it.
- **Cause.** A GIF counts in hundredths of a second, so delays of 33 and 17 ms became 30 and 10.
- **Fix.** Delays are whole ticks that add up to the right length.
- **Cost.** Above 50 frames a second some are left out, so that no delay is under 20 ms.
- **Test.** `python/tests/test_movies.py`: `test_a_movie_has_the_right_length`.
