# After a trim, a group's lag on a compacted topic counts messages that it has read, and is called exact

**Fixed.** An independent test of topics found it. A lag of 10 became 1,010, with `lag_is_exact` true.

**Cause.** The count below a commit was that after the last survivor below it, and nothing said that this was a bound.

**Fix.** The next survivor's ordinal is used too, and a count says whether it is exact: see [counts in merged files](../counts-in-merged-files.md). A Kafka group's lag is exact, since offsets count messages.

**Test.** `ArchivedCountsTest.lagAmongDroppedMessagesIsExactOrSaysThatItIsABound`. **Cost.** A Weft group that stands among dropped messages below the log's start gets an upper bound.
