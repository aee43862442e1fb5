# A first keyframe drops the movie's camera and colours

**Found by** a model trying to break the fixes of movies.

**How it showed.** A movie from a saved frame, asked for in viridis from 70°, came in inferno from 25°. No release had this.

**Cause.** The movie's options and the keyframe's were both sent as `changes`, and the second replaced the first.

**Fix.** The movie's are resolved first.

**Test.** `test_a_first_keyframe_keeps_the_movies_changes_to_a_saved_frame`.
