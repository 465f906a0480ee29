# What a recovery puts back can be larger than what was lost, so `retention.bytes` trims intact messages

Found by an independent test of recoveries. A log with `retention.bytes=32MiB` lost 115 MB of Kafka's records, which had been compressed to far less.
The plan gave up nothing. Seconds after the recovery, retention had trimmed all 1,000 messages of another topic.

**Cause.** [Substitutes](../substitutes.md) were stored uncompressed, in segments that retention counts. The plan says nothing of their size.

**First try.** Release 0.5 compressed them with zstd. That only moved the threshold: a substitute is one run of one topic's messages, so where topics alternate, each message is compressed alone.
Ten batches that each repeat one value of 4,000 bytes come back as 2.4 MB.

**Fix.** Retention counts only publishers' bytes. From format 6 on, the catalog stores which segments a recovery wrote, and lists every copy of them as *uncounted*, like some repaired copies: when they close, and when they are repaired, found, moved or shortened.
The rule for a full disk was thought missing, but is that of repaired copies. A bit on each holder was not enough, since a repair makes a new holder.
The plan builds the batches once without storing them, and states their size.

**What remains.** A recovery during an upgrade from 0.5 is counted as before, since old voters must apply it alike. The plan says so. Substitutes that 0.5 stored stay counted.

**Test.** `SubstituteSizeTest`.

**Cost.** Disk space beyond `retention.bytes`, until the log is trimmed past them. A reader needs zstd's library for these messages, even if their publisher did not compress them. Without it, the reader throws.
