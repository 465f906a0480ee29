# How are a topic's messages counted exactly, behind the order?

## The problem

Release 0.3 rebuilt each partition's facts from brokers' tallies, and guessed where those had holes. Kafka's tools showed a lag of 900,050
for 10 records, and a latest offset could fall. Offsets, lag, loss and trims all need one thing: the exact count of some messages below any position.
[The manual](../docs/internals/topic-index.md) has the design. This page has the reasons.

## What is stored

| Option | Verdict |
| --- | --- |
| Count in the root | Every message passes one thread, and acknowledgements wait for it. Not built |
| An entry for each run of a partition | Keyed messages have runs of one, so it is as long as the log. Not built |
| Samples alone, with readers counting on from them | Enough for a fetch, but lag and trims need exact counts at any position. Not built |
| Subtract backwards from the next sample, so that a trim needs no preparing | Counts can be subtracted, but the last position cannot, and that tells who lost something. Not built |
| **Samples, and a replay of digests between them** | Chosen. One search answers all five kinds of lookup, and the last sample is the checkpoint |

The first plan had indexers placed and fenced like shards. They now live on the shards' owners, so there is no second placement. Fencing
turned out to be needless: a sample is a function of the log. The shards' checkpoints were not reused, since those keep only the latest state.

## Bases

The first plan moved each partition's base at a recovery, below which offsets are positions. A commit of offset 1,000 at position 5,000,000 then
means position 1,000. That repeats the whole log. If the log has been trimmed, it is out of range, and a consumer that resets to the latest *skips*.
So a topic has ranges that are numbered by position, and commits below a range keep their meaning.

A test of the listener found the opposite case. A commit that is salvaged from a forgotten history can lie above its partition's count. So every
recovery ends in a range, even if no message was lost.

With the base at the upgrade's end, Kafka's clients would wait until all older payloads had been read. So the first range stays open until then.

## Many topics on a small node

Three nodes with heaps of 512 MiB, 9,000 topics of four partitions, and 100,000 messages a second with random topics and keys, on a busy machine:

| Slots in memory | Share | The indexer | Stored for each message |
| --- | --- | --- | --- |
| Tables, by the page | 20 MiB, a quarter for the delta | Fell behind, at 42,000 a second | 120 to 310 bytes |
| Lists of additions | About 33 MiB, half for deltas | Kept up, on a tenth of a core | 2 to 4 bytes |

The guess that sparse pages would do was wrong: the delta was full after a message or two for each topic, and every sample was written again.
The two changes were not measured apart. The same still happens if the busy topics' partitions alone outgrow the share.

## The main job, and what trims cost

`bench/point --retention 1GiB --rates 500000 --set kafka.partitions=16`, for 12 to 15 s on 32 cores, taking turns with 0.3. Each pair of rows was
measured together. The builds also have the release's other changes up to then.

| Build | Server cores | Ack p50, ms | Ack p99, ms |
| --- | --- | --- | --- |
| 0.3 | 6.2, 6.3, 6.2 | 12, 21, 12 | 89, 157, 35 |
| Each trim replays rows | 6.3, 6.6, 5.0 | 144, 110, 333 | 1,225, 784, 9,601 |
| 0.3 | 6.8, 6.3, 6.3 | 13, 16, 15 | 68, 78, 47 |
| Replays from headers, and trims at samples | 6.5, 5.9, 6.0 | 24, 18, 214 | 78, 145, 2,675 |
| 0.3 | 6.8, 6.6, 6.5 | 17, 17, 19 | 196, 68, 138 |
| And freed files are kept for a second | 6.5, 6.8, 6.2 | 14, 22, 20 | 389, 199, 782 |

The indexer takes 0.03 to 0.05 cores. The guess that a replay is cheap held only for the processor: five trims a second each fetched an interval
of old rows, about 3,000 small reads a second, and the disk's syncs fell to a third. So replays now take rows only where a header is not enough,
and all indexers sample on one grid, at which retention trims.

Such trims free more files at once than a broker kept for reuse. Keeping them for a second was [not enough](freed-files.md).

## No division by partition

One topic of 16 partitions at 4,000,000 keyed messages of 64 bytes a second took 0.28 to 0.42 of the indexer's core, so one indexer should count about
10 million a second. The servers took 4.2 to 5.5 cores, against 4.3 to 4.5 in 0.3. An indexer for a part of a topic would still have to go through all of that
topic's rows, and every question about slots or bytes would have to ask several. So topics are spread, and a topic is not divided.

## Tests

`IndexCheck` holds random lookups against a list of every message, in each seed of the general simulation. 1,100 seeds passed while this was built.
Without the stop at empty epochs, 7 seeds of 8 fail.

## Where offsets are positions, as of 0.6

| Event | Numbered by position | The index |
| --- | --- | --- |
| An upgrade | Everything, until the indexers have caught up | Reads the older batches once. Kafka's clients do not wait for that |
| A name is used again whose deleted topic the root has forgotten | Everything before | Counts the new topic from nothing |
| A recovery gives up segments | From the first lost message, or else the last one, to the log's end | Counts again from the log's start |
| A forced trim | From the old start to the log's end | Counts again from the new start, and assumes that every partition has lost something |
| A recovery gives up the sample at the log's start | All that is kept | The same |

A restore or a recovery of the root needs no such stretch, because the samples that the root refers to fit its log.

The two most common lookups need no replay. A partition's end is always at hand. And the indexer notes the count before each recent batch, which is the offset in a Kafka producer's answer. A question can ask for a *fresh* answer. The indexer then first learns the log's end from the root, and counts up to it, so the answer covers everything that was acknowledged.

A sample at a new start would mean reading old digests from the disks. So all indexers sample at the same round positions, and retention on a busy log trims only there.
