# A standby that was promoted while it caught up deleted the log that it had

**Fixed in 0.7.** Found by an independent test of the standby.

**How it showed.** A standby had 100 messages, and was promoted in the middle of copying 140 more. Within seconds `retention.bytes` had trimmed 97 of the 100.

**Cause.** Segments that had arrived for a cut that never loaded were counted. Their marks lay in the hole, so every real message was trimmed before them.

**Fix.** A standby takes each segment's [tally](../dead-bytes.md) only from a cut that it loads. A new history deletes the segments that have no position, and the others are thinned.

**Test.** `UnorderedBytesTest`.

**Cost.** A cut has 24 more bytes for each segment of batches that it lists.
