# After a partition is added, a topic's `retention.bytes` hides nearly all that it should keep

**Fixed.** An independent test of topics found it: 20 of about 990 messages were left.

**Cause.** Copies skip what all floors hide, and the files before that gap should then go. A new partition made `Topic.lowestFloor` fall to 0, so they stayed, and were joined across the gap with too few bytes counted.

**Fix.** `lowestFloor` no longer falls, and a gap's bytes cannot raise a floor: see [counts in merged files](../counts-in-merged-files.md).

**Test.** `SizedTopicTest.aPartitionIsAddedBeforeHiddenFilesHaveGone`. **Cost.** None.
