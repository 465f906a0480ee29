# An idempotent kafkajs lost an acknowledged record after a restart, if its records were equal

**Found by** an independent test of the clients.

**How it showed.** Eight producers with four sends under way each lost one record when they moved back to their restarted home. Two sends had one offset. Release 0.2 stores both.

**Cause.** The same records under the same number were taken for a retry. But kafkajs has a lock for each broker id and a counter for each partition. While it moved, a batch that failed at the old
listener set the counter back to the number of one that the new listener had acknowledged.

**Fix.** [The leader's id no longer changes](kafkajs-sendbatch-split-between-homes.md), so there is one lock, and a number comes back only if its own request has failed. No two acknowledged sends can then have one offset.
A repeat of the last batch is its retry, or a new send with equal records. It gets the first offset if nothing has followed that batch in its partition, since the partition is then just as if only the repeat had been stored.
Otherwise it gets `DUPLICATE_SEQUENCE_NUMBER`, with which kafkajs fails the send. If it was a retry, its records are in the log once. If it was not, the program knows.
[Once this connection has ended such a send](kafkajs-send-after-failed-send-dropped.md), the next is stored.

A producer from before an upgrade may have had several locks, so its repeats always get the error. So do those of one that began in the upgrade's last hour, since an id tells only the hour.

Twelve producers with partitions of their own had 416 failed sends over seven kills, restarts and pauses while every repeat got the error, and none since. No record was lost or stored twice.

**Tried.**

| Rule | Result |
| --- | --- |
| Kafka's: a number and a count that come again get the first offset | Drops whatever other records kafkajs sends under that number |
| The same, if the records are equal too | [Loses a new OPEN after a SHUT](kafkajs-send-after-failed-send-dropped.md) |
| Store a repeat only if the numbers show a gap, or this connection has promptly acknowledged it after a move | It rests on three times, and has that loss too |
| Refuse every repeat | Loses nothing, but every lost answer fails a send |
| Store every repeat (on paper) | A silent duplicate whenever an answer is lost |

**Open.** A true retry does not get its first offset if other records have followed it. Its requests are those of a send that ran out of retries and a new one with equal records, which must come after those others.
Against mock listeners, kafkajs 2.2.4 sent the same two requests in both cases, even with the same correlation ids, when the first five tries of the failed send could not connect.
The first offset would put an acknowledged send before records that were acknowledged before it began, and storing it would repeat the retry. An error is the only answer that is true of both.

**Test.** `KafkaJsRetryTest`, and in `KafkaJsTest`: `aNumberThatAnotherSendsFailureBringsBackIsNotAcknowledgedAsARetry`, `aRetryGetsItsFirstOffset`, and `evenIfOtherRecordsHaveFollowedItInThePartition`, which is expected to fail.

**Cost.** In a partition that others write, a send whose answer was lost fails, although it is stored. A repeat reads its topic from the first copy on, for up to 4 million positions.
If a send ran out of retries but was stored, and the next to that partition is equal, the log has one copy for the two, as in Kafka. Its offset can lie before records of other partitions that were sent between them.
