# 292. Old messages were summarized a few dozen at a time

**Problem.** After an upgrade under load, the audit's `admin trim` was refused for over 100 s, since a log of 200,000 messages was "still being read".

Our first guess was that a step never grew, because beginning one took longer than the 50 ms that it was allowed. That was so, but a test with 10 ms links still failed once a step could take a second.
Printing the steps showed ranges of 1 to 128 positions. Each topic skipped down to its own last message, and a step may not cross another topic's mark, so two topics leapfrogged through the whole log. A short range also reset the step.

Topics now keep in step with the next one, and a short range leaves the step alone. `SummaryTest.aHoleIsReadInGrowingSteps...` failed before.
