# A dead reader of a compacted topic stops looking behind, so no alert fires

**Open.** Found by an independent test that followed the manual as a new user.

**How it shows.** A group's `behind_ms` rose to 80 s, and was 16 s after a restart. In a cluster under load, a group that had been dead for over 12 minutes showed 25 to 41 s, and never reached the alert's 300 s.

**To stage it.** Stop a group that follows a compacted topic whose keys keep changing. Let the log's retention pass its position, and restart the node. A topic that is kept whole gives the right age.

**Cause, from reading the code.** Once the local index lacks the position, `OrderClock` asks the archive. A compacted file has only the times of its surviving messages, and `OrderTimes.wallMsNear` gives an earlier position the first of those.

**Fix to try.** Give an exact age or a safe bound, and say which. Files could keep the times of the positions that they cover.

**Test.** `BehindCompactedTopicTest.theAgeOutlastsARestart`, which is expected to fail.
