# A movie kept frames of an earlier one, and a failed one emptied it

- **Found by.** The clients' tester, a model.
- **How it showed.** A shorter movie in a folder ended in the old frames. One refused frame cut an `.mp4` short.
- **Cause.** All were written in place.
- **Fix.** Movies, figures and frames are written beside their place, and then moved there. A folder loses its old
  numbered frames at that moment.
- **Cost.** Room for both movies.
- **Test.** `python/tests/test_movies.py`: `test_a_failed_movie_leaves_the_earlier_one` and
  `test_a_shorter_movie_leaves_no_frame_of_the_earlier_one`; `python/tests/test_figures.py`:
  `test_a_figure_that_fails_to_save_leaves_the_earlier_one`.
