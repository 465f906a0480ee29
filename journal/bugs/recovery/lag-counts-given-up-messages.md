# After a recovery, a group's lag counted the messages that were given up, and was called exact

**Found by** an independent test of backup and recovery.

**How it showed.** A recovery gave up 1,000 messages that a group had not read, and 10 more were published. The group's lag was
1,010 with `lag_is_exact` true, and it then read 10.

**Cause.** A recovery leaves the summaries as they are, so their tracks count what was given up until it is trimmed.

**Fix.** A `Backlog` takes everything below `GivenUp.endPosition` to be in doubt. `LagRefiner` reads that where it is cheap, and
otherwise the lag is an estimate. It forgets the counts that it remembers when a recovery gives up more. Correcting the tracks
would have needed the topics of messages that can no longer be read.

**Test.** `CountsAfterFaultsTest`, with two recoveries in a row and with a range too long to read.

**Cost** (reasoned). Until a group has passed the log's end as of the last recovery, its lag takes a read within the usual
ration, or is an estimate that may be too high. No format changes.

The same mistake made `weft topics delete` refuse a topic whose messages were all given up. Now it reads such topics, for up to 5 s
(`CountsAfterFaultsTest.aTopicWhoseMessagesWereAllGivenUpCanBeDeleted`). `weft admin trim --dry-run` says "up to" while the log has given-up positions.
