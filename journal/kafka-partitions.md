# How is a partition served from one log?

## 51. Serving partitions from one log

### The problem

A partition is a view, so finding its records means reading the log. A reader for each of 48 partitions would read it 48 times.

### The cache

All runs: five nodes with a listener each, on one disk and 32 cores shared with other work (load average 48 to 85), 10 s after
a warm-up, `weft bench --kafka ... --kafka-partitions 48 --kafka-producers 32 --read shares --members 8`. One run each.

| Cache | Acked/s | Delivered/s | Delivery p99 | Server CPU s/GB | Readers |
| --- | --- | --- | --- | --- | --- |
| Every message, 64 MiB (ef698f1) | 494k | 451k | 3.6 s | 30 | Fell behind retention |
| Only the partitions fetched at this listener, 256 MiB | 452k | 470k | 1.5 s | 21 | Complete |

The first cache covered about 130 ms of log. A consumer that fell out of it needed a scan of its own, faster than the whole
log grew, for one or two partitions. A profile of one node had 41% of its samples in serving, receiving and converting the
log for scans, and 22% after the change. Selection and size changed together, so their shares are not known.

Back to back at 4d103d4, load average 52 to 87, one run each: 773k/s through the listeners and 176k/s from synced Kafka, with
`bench/compare --cases weft-kafka,kafka-48-synced --media disk --steps peak --rounds 1 --seconds 8 --warmup 5 --prime 15
--tunings some --retention 1024`.

What remains is that each listener with consumers reads the whole log, so five read it five times. A filter at the source
would not help as it stands, since it selects by 256 slots, and 48 partitions do not divide them. Sending a topic's consumers
to fewer listeners was not built.

### Many places at once

A run under faults (30,000 messages a second, 16 consumers, `kafka.cache.bytes=2MiB`, one node paused and two killed, load
average 130 to 150) delivered only 602,020 of 1,920,000 before its time ran out, with no violation. There were eight scans, and
a ninth place took over whichever was idle between two blocks. Each move threw away up to 16 MiB of read-ahead. With 32 scans
of 8 MiB, which stay at a place for 500 ms, the same run delivered everything. Sixteen `kcat`s at different offsets took 1.8 s
instead of 11.7 s. More than 32 places at once were not measured.

### Moving over other partitions' positions

A consumer of a quiet partition must keep up with the log, or retention passes its offset. Kafka has two ways to move a
consumer without a record: an empty batch, as compaction leaves, and a control batch, as transactions do. The control batch was
chosen, expecting that more clients commit past it. kcat does, as its committed offsets show. The empty batch was not tried.

`kcat -e` stops when its offset equals the high watermark, which on a busy log it never would. So every second answer for an
idle partition has no marker, and gives the client's own offset as the watermark. That is true of the partition.

## 140. What the log holds of each topic and partition

**The problem.** A Kafka partition's bounds were the whole log's. A group on a quiet topic was out of range once retention had
passed its offset, though it had lost nothing, and with `auto.offset.reset=latest` it skipped what came while it restarted.
Control records hid that for running consumers, and kafka-go delivered them as messages. Three of the four cases in
`KafkaBoundsTest` failed before this change. A group's lag, a topic's rate and a search by time lacked the same knowledge.

Four questions need answers: a partition's last record, its last *trimmed* record, how many it has after a position, and where the
next one may be. The second cannot be answered by reading, since the bytes are gone by the time anybody asks.

### Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Never answer "out of range": go on from the log's start | Nothing is skipped, but a real loss is silent, and it gives no latest offset or lag |
| A listener reads the log, and stores each partition's bounds | It reads every byte of topics that nobody consumes. Lag for monitoring would read the whole log again |
| Tags in index entries | A batch of 64 keyed messages touches 64 partitions, so a small tag gives no bound and no count. One node would look at every entry |
| Shards count, from larger descriptors | They are the one exact place, but each message would cost the ordering layer bytes and time, and its checkpoints would grow |
| A summary in each segment | Its writer may die before sealing it, and positions are not in the segment |
| Brokers tally what they get ordered, and the root keeps the sum | Chosen |

### The choice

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

### What it costs and shows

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

### For filtered reads

Summaries and tags in the index answer different questions, and neither needs the other. A summary is coarse, exact at its ends,
survives trims, and costs a request to every broker. It lets a replay jump over long stretches without their entries
(`Log.summarizeAsync`, then `Contents.next`). Choosing batches within a run, and at the tail, is the read path's job.

## 138. Deleting a topic that holds no messages

At 2a076a4 the list of topics only grew. One token for a prefix could use up `topics.max` for good, even after a trim.

| Option | Why not |
| --- | --- |
| Drop a topic by itself when its last message is trimmed | A quiet topic would vanish from listings, and lose its place under the quota |
| Read the log to see whether it is empty | Takes as long as the log is |
| Refuse publishes to the topic, wait for batches under way, then delete | A parked batch can wait for long, and nothing about ordering depends on the list |
| **Ask the summaries, delete, and list it again if a message turns up** | |

Lanes cache what they have registered, so a deletion is a fact of the view that empties those caches. A batch that a lane took just
before can still be ordered afterwards. Every ordered message is summarized in the root soon after, and that step lists its topic
again (`TopicDeletionTest.aMessageThatRacesWithTheDeletionKeepsItsTopicListed`).

A topic's number of Kafka partitions is not deleted. Listeners cache it for good, and one that kept the old number while the topic
came back with another would put keys in the wrong partitions.

## 251. Kafka's replays without a barrier for each fetch

Java's consumer has one fetch of 1 MiB a partition in flight, and each began with a read barrier at the root. Under load and faults
an audit's reader got 9 to 37 fetches a second, and about 100 without the load.

| Option | Verdict |
| --- | --- |
| Ask for the bounds while gathering | With blocks read ahead there is nothing to overlap. Not built |
| Reuse bounds for any fetch below the known end | A seek below a trim point would get deleted records. Not built |
| Reuse them only where a replay goes on, and check the answer | Chosen |

Committed records never change, so an old end matters only to an answer that reaches it. Such an answer, an empty one and any error
are made again with fresh bounds. A replay can hear of a trim up to 250 ms late, and gets the trimmed records meanwhile, without a gap.
A fetch that also has a partition at the log's end still waits for the barrier. The gain has not been measured.
