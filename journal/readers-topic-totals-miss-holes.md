# After a broker is killed, a topic's total can be too low

**Found by** an independent test of readers.

**How it showed.** One node of three was killed while a topic got 20,000 messages. `Log.topicTotalsAsync` said 18,632 to 19,218,
still after 30 s.

**Cause.** What a killed broker had not reported is a hole in the summaries. Holes were read only in a cluster with Kafka topics,
or once the root's leader had been asked for a summary. A question about totals did not count.

The newest messages were left out too while the brokers' tallies did not add up, so a total could fall between two calls.

**Fix.** Asking for totals has the holes read, and is refused as unavailable until every kept message is counted. The client asks again. A trim has the holes
that it would take read first, in every cluster.

**Open.** In a cluster without a Kafka listener, retention waits for that for 30 s or an eighth of the size at most, and not at all for what a lowered limit makes
later than that. What it takes unread is never counted. Waiting without a limit was tried: while the brokers' notes overflowed, a node held 1,162 MiB
after 5 s under `retention.bytes=64MiB`. A counter is not worth full disks.

**Test.** `CountsAfterFaultsTest`. Its `aTopicsTotalKeepsWhatRetentionCouldNotWaitFor` is expected to fail.

**Cost.** `weft topics --rates` waits or fails, and the topics' metrics are absent, for seconds after a failure and for one reading of the log after an upgrade from 0.1.
An admin's trim waits up to about half a second for the newest messages to be summarized. Retention may be an eighth of the size or 30 s late in any cluster.
