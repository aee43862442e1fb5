# In a drag, outdated views come black

**Found by** the tester of the record, a model. **Open.**

**How it shows.** With holders slowed 30 to 100 times, and 12 views a second with a limit of 300 ms, 11 to 22 of 60 views end as final frames with holes after a newer request was sent.

**Cause, by the logs.** Each floor takes two thirds or more of the time between views from the whole fleet, and begins some 75 ms late, having waited for the one before. It is admitted, and ends a little late. It is one piece, so every block is missing.

**Not tried.** Such a view could be superseded if its stream has had a picture since it arrived. Once in every limit a black one would still have to be sent, so the cause is admission's.

**Test.** `KnownIssues.AnOutdatedViewWhoseSketchIsLateComesBlack`, an expected failure.
