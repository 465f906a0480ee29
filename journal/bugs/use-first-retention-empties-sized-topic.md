# Setting the log's `retention.time` for the first time hides a sized topic's older messages at once

**Open.** An independent test of everyday use found it.

A topic with only `retention.bytes` had ten messages, 48 s old. Eight seconds after the log was given `retention.time=40s` it had none, while a plain topic had all ten.

**Cause.** Such a topic takes the log's `retention.time`, but its age was read from the topics' clock. That had been running for another topic's own retention.

**Test.** `InheritedRetentionTest.theirMessagesAgeOnlyWhileItIsSet`.
