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

A fetch that ends before it has looked as far as the log's end does not know whether a partition has more. Its watermark is then above the place that it got to, which can be
above the latest offset: 5003 for 5002 in one run of `KafkaBoundsTest.aFetchThatIsCutShortClaimsNoFalseEndAndTheNextIsExact`. The client's own offset would stop `kcat -e` before records
that are there, and an exact one would make every fetch wait for a fresh summary. So it was left.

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

## 292. Old messages were summarized a few dozen at a time

**Problem.** After an upgrade under load, the audit's `admin trim` was refused for over 100 s, since a log of 200,000 messages was "still being read".

Our first guess was that a step never grew, because beginning one took longer than the 50 ms that it was allowed. That was so, but a test with 10 ms links still failed once a step could take a second.
Printing the steps showed ranges of 1 to 128 positions. Each topic skipped down to its own last message, and a step may not cross another topic's mark, so two topics leapfrogged through the whole log. A short range also reset the step.

Topics now keep in step with the next one, and a short range leaves the step alone. `SummaryTest.aHoleIsReadInGrowingSteps...` failed before.

## 300. Telling Kafka's consumers of a new history

**Problem.** A consumer with no group went on at its offset after a restore. In `KafkaHistoryTest.aConsumerWithNoGroup...` it had
read three records, the restored log got `a b c` from offset 1, and it was given only `c`.

**What the clients do**, from their sources (Java's `Metadata` and `SubscriptionState`, librdkafka's `rdkafka_topic.c`, `rdkafka_offset.c`
and `rdkafka_fetcher.c`):

| Means | Java | librdkafka | Use |
| --- | --- | --- | --- |
| Cluster id | Logs it | Not acted on | Changed too, but tells nobody enough |
| Topic id | Forgets the last epoch | Changes the number of partitions. No reset, by its own comment | Needed only so that a lower epoch or fewer partitions are taken |
| A higher leader epoch | Asks where the old one ended | The same | Chosen |
| A lower leader epoch | Ignores the metadata | The same | Must not happen, or must fail |

**Choices.**
- An epoch is the history's starting time in seconds, and at least one above its parent's. A count of recoveries would start again
  in a new cluster, where no client would look. A random number is lower half of the time, and is then ignored.
- The epoch does not change when a partition moves. Both clients take an equal epoch with a new leader, and listeners have no agreed count of moves.
- A batch carries the epoch in which it is fetched, not the one in which it was written. So the log stores nothing, and an epoch's
  end is just the length of the prefix that its history shares with this one.
- A foreign epoch ends at 0. Kafka's "undefined" applies the reset policy, and the default, `latest`, would skip the new cluster's records.
- A client that is ahead gets `UNKNOWN_LEADER_EPOCH`, which both retry for ever without a word. After 3 s it gets an error that they report.
- A commit is checked against its epoch too. Otherwise a consumer that commits without joining would hand its stale offset to the group.

**Result.** The test passes for a restore and for a new cluster, and `weft-kafka/interop/run history` does with librdkafka 2.13.2.

**What it cannot do.** A bare offset looks the same in every history. Only offsets that are never given out twice would cover clients
without epochs. A restore could skip positions, but a new cluster cannot know that it replaces one, and an offset is promised to be the position.

**Found on the way.** After a recovery of segments, a listener's cache still served the records that were given up. Blocks now belong to an epoch.

## 301. What to say when a loss to a trim cannot be known

Entry 306 replaces the choice made here: the steering let consumers skip kept records.

**Problem.** The summaries erred towards "nothing lost". So a real loss went untold if it lay inside a joined run, in a hole, in messages
that were not sorted into partitions yet, or below what release 0.1 had trimmed. `KafkaBoundsTest.aBusyPartition...` fetched at a trimmed
record of a partition with 20,000, and got no error.

**Options**, weighed and not built, apart from the last two:

| Option | Why not, or why |
| --- | --- |
| Keep every position | Unbounded state in the root |
| Hold trims back until the summaries are exact there | Retention by size must act in the step that closes a segment, and a trim is the way out of a full disk |
| Read before every trim | A busy log is trimmed many times a second, and a quiet partition's last record can be far back |
| Say "out of range" in doubt | With `latest`, every client's default, the consumer then skips kept records: the fault of entry 140 again |
| A fetch error other than that | Java throws from every poll, and no policy gets past it |
| Read before an admin's trim | Chosen. Such a trim point stays, so its doubt would too. Retention soon turns a doubt into a loss |
| Say "out of range", and steer the reset | Chosen for the rest |

**The steering.** A client that was told in doubt asks for the earliest or the latest offset. Until it fetches again it gets the earliest
for both. So it logs its reset or throws, by its policy, and reads every record that is kept. It is known by user, host and client id and
not by connection, since a client need not ask where it fetched.

**Cost.** A consumer with no reset policy can be stopped though it lost nothing, only where nobody can tell. For up to 30 s another
consumer with the same id on that host can get a latest offset that is too low, which repeats records and skips none. An admin's trim takes up to a second longer.

**Evidence.** `SummaryTest` now holds both bounds against the truth through kills and one second of retention, and finds them equal after
an admin's trims. `weft-kafka/interop/run deleted` shows Java 4.4, librdkafka 2.13.2 and kafkajs, all with `latest`, resuming at the first kept record.

## 302. Which listener leads a partition

**Problem.** Leaders were taken modulo the live listeners. When one of three died, 4 of 12 partitions moved between the two that lived
(`KafkaLateRequestsTest.onlyAFailedListenersPartitionsMove`). A move costs a producer with `acks=0` its records.

The figures are from a model of the three functions, with listeners numbered from 1 and 300 random topics for each row.

| Listeners, partitions | Function | Busiest listener over the mean | Moved needlessly by a failure | Moved by one more listener |
| --- | --- | --- | --- | --- |
| 3, 12 | Modulo | 1.00 | 33% | 75% |
| | Rendezvous hashing | 1.45 | 0 | 25% |
| | Ring | 1.14 | 0 | 19% |
| 5, 12 | Modulo | 1.25 | 60% | 83% |
| | Rendezvous hashing | 1.84 | 0 | 17% |
| | Ring | 1.25 | 0 | 12% |
| 12, 96 | Modulo | 1.00 | 83% | 92% |
| | Rendezvous hashing | 1.62 | 0 | 8% |
| | Ring | 1.46 | 0 | 7% |

**Choice.** The ring is rendezvous hashing with a score that is not random: partitions lie evenly, listeners at their id times the
golden ratio, and the nearest wins. It moves as little, and spreads one topic better. A failed listener's partitions go to its two
neighbours only. Taking the modulo over all members, dead ones too, would have kept the even spread, but moves most partitions when a
failed node is removed or replaced.

Listeners must agree, so the modulo stays until an upgrade has ended. Most partitions move once then.

## 303. Deleting a topic that Kafka's clients have used

**Problem.** Its entry in `__weft_partitions` could never change, which let listeners cache it for good. So 10,000 short-lived topics
used up the limit for ever, and their partitions' summaries stayed too.

**What can go wrong if the entry just goes.** A record that arrives after the check for emptiness was acknowledged in partition 1 of 3.
If the name then comes back with one partition, a group that had read further in partition 0 skips that record. And a listener that kept the old
number sorts new records into the wrong partitions.

| Option | Verdict |
| --- | --- |
| Keep the entry, and only stop counting it | It still fills the group's bucket |
| Move the table into the root | It needs a migration, and listeners' caches go stale just the same |
| Tell listeners through the view | Nothing bounds how late a view is |
| A lease on the cache, and two steps | Chosen |

The first step marks the entry, and the second removes it 6 s later if the topic is still empty and still has that mark. Listeners renew a
5 s lease each second by asking for the group's fence. Whoever needs a marked topic takes the mark off, with the old number.
The cost is that Kafka's requests wait if that one shard is away for more than 4 s.

Old offsets stay valid, since positions only rise. Whether their consumers lost something is kept in 1,024 numbers, by a hash of the name,
and is told as in entry 301.

**Found on the way.** A tally that was under way during a deletion would have named partitions that no longer exist, in a command of the root.
A deleted Kafka group left a fence for good: 30 more groups in one bucket took 3,420 more bytes on three nodes, and now none. A topic whose entry a recovery gave up got the
default number of partitions, and now gets that of its summaries.

## 305. Does a listener read only what it needs?

`weft-kafka/interop/run rare`, three nodes: 200,000 messages of 1,000 bytes, and 20 of a rare topic between them, read by kcat.

| Percent of the log's bytes | Read from copies | Sent by brokers |
| --- | --- | --- |
| Following the rare topic at the tail | 0.001 | 0.007 |
| A cold replay of it | 0.001 | 0.001 |
| A search by time | under 0.001 | under 0.001 |

**A fault.** Run straight after a check whose topic was most of the log, the tail's figures were 10% and 25%. A scan stops naming its topics when
they have half of the positions, and looked again only after 16,384 more, whatever their size. Worse, a topic of many tiny messages kept it
unfiltered for good: `KafkaBoundsTest.aTopicWithMostOfThePositions...` had 72 MB sent for 100,000 messages of one byte.

| Fix | Nodes' processor time for a warm replay of a log that is one topic, 400,000 of 1,000 bytes |
| --- | --- |
| Decide by positions, as before | 1.6 to 2.8 s, median 2.1 |
| [Always name the topics](alternatives/kafka-always-filter.patch) | 1.6 to 3.3 s, median 2.5 |

Those are eight replays each, by kcat, on a machine with a load of 50. At the tail the two could not be told apart. So the unfiltered read stays, but ends
once other topics' bytes are 256 KiB ahead, and is then tried half as often.

**Lag** was right: 7 for a stopped Kafka group behind 1.5 million messages of another topic, in the command, the metrics and
the page. The shipped alert, in a real Prometheus, fired after its ten minutes for a Kafka group that was 1.5 million behind, and for neither of
two groups of the small topic. But the page called such a group exclusive, and it and the command said that it read all topics.

**Left as it is.** Each listener reads all partitions of a topic. A replay of the common topic, with six partitions on three listeners, had 4.4 times its bytes sent.

## 306. Never out of range on a doubt, and retention waits to remove the doubt

**Problem.** Entry 301 told a consumer in doubt "out of range" and steered its reset to the first kept record. The audit showed that to be
wrong with no fault at all. A default Java consumer stood one position below the trim point on four partitions, of which three had lost nothing.
It worked for 35 s between two polls, the listener had forgotten it after 30, and it skipped 1,123, 1,171 and 830 kept records. No longer memory
mends that: the reset may come at any time, to any listener. A hole that retention took also reset 11 consumers that had caught up.

**Choice.** Out of range means a certain loss. In doubt the fetch serves the first kept record, and the doubt itself is made rare.

| Source of doubt | Now |
| --- | --- |
| Retention takes a hole, or unsorted messages | It waits until the summaries are whole below the position |
| Retention cuts a run | The edge is read first, as for an admin's trim |
| Between storing an edge and the trim, the old edge was gone | One command does both |
| An admin's trim read for 1 s, too short on a loaded machine after an upgrade | 5 s, and it is refused as unavailable until the summaries are whole, unless the log is stopped or full |

Entry 301 had refused to hold trims back, since trimming by size must not fall behind. It still cannot: the root trims by itself in the
step that closes a segment, but at nine eighths of the limit, and by time 30 s late. Starting at seven eighths would keep the limit and break "never early".
A cluster that has never had a Kafka topic trims as before.

**Evidence.** `SummaryTest.retentionLeavesNoDoubt...` compares both bounds with the truth every 150 ms, by time and by size, through a kill of the leader.
Both cases failed before. The cost to speed was not measured: one query, a short read and a command for each trim.

## Answers in an outage, as of 0.6

| Request | Answer | Because |
| --- | --- | --- |
| Produce | `REQUEST_TIMED_OUT` | It is retried, and says that the batch may have been written |
| Fetch, OffsetForLeaderEpoch | `NOT_LEADER_OR_FOLLOWER` | kafka-go reconnects on it, and hands most other errors to the program |
| ListOffsets | The connection is closed | librdkafka can hand a refused row to the program as "the end" |
| OffsetFetch | `COORDINATOR_LOAD_IN_PROGRESS`, and `UNSTABLE_OFFSET_COMMIT` with the offset -1000 | librdkafka abandons the partitions after other errors, and can reset on -1 |
| InitProducerId, ListGroups | `COORDINATOR_LOAD_IN_PROGRESS` | It is retried in the same place |
| Other requests about a group | `COORDINATOR_NOT_AVAILABLE` | The client looks for the coordinator again |
| Metadata of a topic that is not known yet | `LEADER_NOT_AVAILABLE` | It is retried, and does not say that the topic is absent |

A topic's id is a hash that covers the history's number and the version of the root's table at which the topic began, so a restore or a deletion changes it. The root checks that version when it deletes by id.

After an upgrade from 0.3 or earlier, the index refuses every question until it has counted the old messages. Such a refusal proves that all records so far have their positions as offsets, so the listener can serve them without it.

Weft stores compressed batches with zstd, but a consumer expects its producer's codec. A partition's producers and consumers use the same listener, so that usually still has the producer's own bytes. Otherwise it compresses the batch again.
