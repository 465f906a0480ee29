# Raising a topic's `retention.bytes` to unlimited deletes its archived messages

**Fixed.** An independent test of topics found it.

A topic with `retention.bytes=1GiB` had 100 messages in the archive, and none after the limit was set to -1. A topic that was created with -1 was trimmed with the log.

**Cause.** `retention.bytes` made a topic kept only if it was finite. The root drops the files of a topic that is no longer kept.

**Fix.** From format 5 on, the root marks such a topic as kept. The upgrade takes the setting off topics on which it had no effect, so none begins to fill the archive unasked.

**Test.** `CleanupPolicyTest.anUnlimitedSizeKeepsAsMuchAsAnyLimit`.

**Cost.** A topic that is given `retention.bytes=-1` is archived, and only the log's `retention.time` bounds it.
