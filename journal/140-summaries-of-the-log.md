# What the log holds of each topic and partition

**The problem.** A Kafka partition's bounds were the whole log's. A group on a quiet topic was out of range once retention had
passed its offset, though it had lost nothing, and with `auto.offset.reset=latest` it skipped what came while it restarted.
Control records hid that for running consumers, and kafka-go delivered them as messages. Three of the four cases in
`KafkaBoundsTest` failed before this change. A group's lag, a topic's rate and a search by time lacked the same knowledge.

Four questions need answers: a partition's last record, its last *trimmed* record, how many it has after a position, and where the
next one may be. The second cannot be answered by reading, since the bytes are gone by the time anybody asks.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Never answer "out of range": go on from the log's start | Nothing is skipped, but a real loss is silent, and it gives no latest offset or lag |
| A listener reads the log, and stores each partition's bounds | It reads every byte of topics that nobody consumes. Lag for monitoring would read the whole log again |
| Tags in index entries | A batch of 64 keyed messages touches 64 partitions, so a small tag gives no bound and no count. One node would look at every entry |
| Shards count, from larger descriptors | They are the one exact place, but each message would cost the ordering layer bytes and time, and its checkpoints would grow |
| A summary in each segment | Its writer may die before sealing it, and positions are not in the segment |
| Brokers tally what they get ordered, and the root keeps the sum | Chosen |

## The choice

A broker has every message's topic and routing number in its hands, and hears the position. It only lacks durability: it can
die, or miss an answer. Dense positions make that easy to see. Each batch adds `hash(end) - hash(start)` to a check, and the
checks of all brokers telescope to `hash(to) - hash(from)` only if each position was counted once. So the notes can be soft
state, with no protocol for recovery: a range that does not add up is a hole, and is read from the log. Logs from before the
upgrade are one large hole. A plain count would not do, since a repeat and a loss can cancel.

Resent batches would have made most ranges holes under overload, because both brokers hear "ordered". A second round that
found the repeats by listing every batch was considered. Marking the shard's answer to a repeat is five lines.

Exact positions for every partition would be an index of every message. Runs with exact ends are bounded, and answer the first
and the last question exactly. The second is exact unless the trim point cuts a run. Then the run's widest gap bounds the doubt,
and within it the consumer goes on from the log's start: it skips nothing that is kept, but is not told. Rounding trims to the
ends of runs would have made it exact, at the price of deleting more, or later, than was asked.

A client that is told a latest offset may wait until its position gets there. If that offset was only an upper bound, because of
a hole, the listener that gave it moves the consumer there with an empty batch, as a compacted Kafka topic does. At first that
listener also went on giving the same offset, so that it would never fall. After a real upgrade that left a quiet partition's latest
offset 200,000 too high for good, so now it falls to the exact one.

## What it costs and shows

| Batch of 1 KiB messages | On the lane, for each message | On the summary's loop |
| --- | --- | --- |
| One message | 19 ns | 21 ns |
| 64 of one topic | 7 ns | 3 ns |
| 64 of 64 topics | 14 ns | 19 ns |

Those are thread CPU times of `RecentBatches` and `Tally` in a loop, with a warm cache, on JDK 17. In
`bench/point --nodes 5 --workload main --rates 200000 --busiest 60` at 3bec691, the servers took 30 µs a message, or 6.1 cores,
and their summary threads less than 0.05. The machine was busy, so no change in latency or peak rate was measured.

`weft-kafka/interop/run quiet` restarts Kafka's Java consumer, kcat and kafkajs on quiet topics, after retention has passed their
offsets. On 2a076a4 all three skipped both records that came meanwhile. At 3bec691 all three got them.

## For filtered reads

Summaries and tags in the index answer different questions, and neither needs the other. A summary is coarse, exact at its ends,
survives trims, and costs a request to every broker. It lets a replay jump over long stretches without their entries
(`Log.summarizeAsync`, then `Contents.next`). Choosing batches within a run, and at the tail, is the read path's job.
