# Behind nginx, `dlvr project` could not read a series

**Found by** a model testing the clients.

**How it showed.** "The gateway's answer is not valid JSON", ten times of ten.

**Cause.** If one read brought the end of a picture and the next line, the newline was sought from a stale offset. A gateway's own chunks end with the picture.

**Fix.** The search starts anew after whatever is taken.

**Cost.** None.

**Test.** `test_rechunked_answers.py`.
