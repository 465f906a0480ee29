# After a broker is killed, a topic's total can be too low

**Found by** an independent test of readers.

**How it showed.** One node of three was killed while a topic got 20,000 messages. `Log.topicTotalsAsync` said 18,632 to 19,218,
still after 30 s.

**Cause.** What a killed broker had not reported is a hole in the summaries. Holes were read only in a cluster with Kafka topics,
or once the root's leader had been asked for a summary. A question about totals did not count.

The newest messages were left out too while the brokers' tallies did not add up, so a total could fall between two calls.

**Fix.** Asking for totals has the holes read, and is refused as unavailable until every kept message is counted. The client asks again. A trim has the holes
that it would take read first, in every cluster.

Without a Kafka listener, retention waits for that for 30 s or an eighth of the size at most. The 30 s count from when the trim became due, so a lowered limit gets them too.
What goes unread all the same cannot be counted, and neither can what earlier releases trimmed. The root keeps the last trimmed hole, and every topic that was listed by then
is inexact: `Log.topicCountsAsync`, `weft topics --rates`, the page and the metrics say so. `Log.topicTotalsAsync` has no room to say it, and fails.
That errs one way only: a topic that had no message in the hole is called inexact too.

**Test.** `CountsAfterFaultsTest`.

**Tried and failed.** Waiting without a limit: while the brokers' notes overflowed, a node held 1,162 MiB after 5 s under `retention.bytes=64MiB`.
[Slowing publishers](retention-outrun-by-partitioned-load.md) would prevent that, but would hold a whole cluster to one node's reading for the sake of a counter.

**Cost.** `weft topics --rates` waits or fails, and the topics' metrics are absent, for seconds after a failure and for one reading of the log after an upgrade from 0.1.
An admin's trim waits up to about half a second for the newest messages to be summarized. Retention may be an eighth of the size or 30 s late in any cluster.
A program that calls `topicTotalsAsync` must change if its log has such a hole. Clients of release 0.2 are not told, and nobody is until the upgrade has ended, but for `topicCountsAsync`.
