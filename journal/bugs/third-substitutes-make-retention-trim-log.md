# What a recovery puts back can be larger than what was lost, so `retention.bytes` trims intact messages

**Open.** Fixed in part: the messages are now stored with zstd. They still grow if their batches mixed topics.

Found by an independent test of recoveries. A log with `retention.bytes=32MiB` lost 115 MB of Kafka's records, which had been compressed to far less.
The plan gave up nothing. Seconds after the recovery, retention had trimmed all 1,000 messages of another topic.

**Cause.** [Substitutes](../substitutes.md) were stored uncompressed, in segments that retention counts. The plan says nothing of their size.

**What is fixed.** They are compressed with zstd, as Kafka's batches are, and list their pins in a preamble. Those that do not shrink stay as they are.

**What remains.** A substitute is one run of one topic's messages. Where a batch's topics alternate, or compaction has dropped some messages, the runs are short. Each has its own header and is compressed alone.
So they can be many times as large as the lost batch, and retention then trims the log's oldest messages. The plan still does not say so.

**Not tried.** `retention.bytes` could leave these segments out, as it does some repaired copies. That changes the catalog's accounts, and a full disk would still need a rule.

**Test.** `SubstituteSizeTest`, of which `soDoThoseWhoseTopicsAlternate` is expected to fail, and `PreambleTest.soDoThoseOfBodiesThatAreAddedWhole`.
`SubstitutesTest.aLaterRecoveryKeepsThemWithoutTheFiles` knew files by zstd's mark. It now tells them from compressed batches, and asserts the same.

**Cost.** A reader needs zstd's library for these messages, even if their publisher did not compress them. Without it, the reader throws.
