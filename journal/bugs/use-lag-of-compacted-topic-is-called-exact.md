# A group's lag counts what compaction has dropped, and is called exact

**Open.** Found by an independent test that followed the manual as a new user.

**How it shows.** A group had `"lag": 5000, "lag_is_exact": true`, and then read 10 messages. `oldest_unread` named a message that was gone. Release 0.5 has it too.

**To stage it.** Let a group read a compacted topic of ten keys, and stop. Publish 5,000 updates, wait for their compaction, and trim the log.

**Cause, from reading the code.** `Bookmark.backlog` subtracts the index's running totals, and calls the result exact if those are known. It never asks whether the topic is compacted.

**Fix to try.** Call the lag a bound where the group is below the log's start in a compacted topic.

**Test.** `BehindCompactedTopicTest.theLagIsWhatCanBeReadOrABound`, which is expected to fail.
