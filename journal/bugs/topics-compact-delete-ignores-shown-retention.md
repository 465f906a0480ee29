# A `compact,delete` topic never expires, though `DescribeConfigs` shows a `retention.ms`

**Fixed.** An independent test of topics found it.

With the log's `retention.time=5s`, a `compact,delete` topic with no retention of its own showed `retention.ms=5000`, and kept every record.

**Cause.** The listener showed the log's limits as every topic's defaults. But the log's time does not bound a compacted topic, nor its size a kept one.

**Fix.** It shows -1 for a limit that does not bound the topic.

**Test.** `CleanupPolicyTest.theLogsLimitsAreShownOnlyForTopicsThatTheyBound`.

**Cost.** None.
