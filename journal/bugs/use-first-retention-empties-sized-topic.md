# Setting the log's `retention.time` for the first time hides a sized topic's older messages at once

**Fixed.** An independent test of everyday use found it.

A topic with only `retention.bytes` had ten messages, 48 s old. Eight seconds after the log was given `retention.time=40s` it had none, while a plain topic had all ten.

**Cause.** Such a topic takes the log's `retention.time`, but its age was read from the topics' clock. That had been running for another topic's own retention.

**Fix.** The root notes on that clock when the log's `retention.time` was set, and applies it to topics only once it has been set for that long.

**Test.** `InheritedRetentionTest.theirMessagesAgeOnlyWhileItIsSet`.

**Cost.** After the setting has been off, such topics keep their messages for up to one more period. Until an upgrade from 0.4 has ended, the old rule holds.
