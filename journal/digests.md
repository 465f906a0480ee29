# How does the topic index learn what a batch holds?

**The problem.** The index counts every message by topic, partition and slot, behind the order. In release 0.3 an entry said only where a batch lies, how many
messages it has, and a 22-bit tag. The rest is in the batch: topics and routing numbers in the tables at its end, and times and pins in the bodies, which may be compressed.
Its one checksum covers all of it. The whole index may cost 5% of the main job's 5.4 cores, the root's work must not grow with messages, and a Kafka producer, which waits for the index, may lose one round trip.

## The options

The main job is 7,812 batches a second, each of 64 messages and 67,749 bytes. Times are a thread's CPU time for one batch, the best of seven rounds on a busy AMD EPYC with JDK 25, with files in the page cache.

| Option | Bytes to the indexers | Bytes through the root | CPU for a batch | Verdict |
| --- | --- | --- | --- | --- |
| 1. Indexers read the payloads | 67,749 | 31, as before | 11.9 µs to read, check and digest, and the sockets | One more reader of everything. Kept for old data only |
| 2. A replica makes a digest when asked, as it makes selections | 481 | 31 | 11.9 µs, and an expansion if compressed | A replay reads whole batches from disk, and the replica's checksum is not the publisher's or the writer's. Single messages need fetches. Not built |
| 3. Fetch only the batch's tables | About 900 | 31 | About 2 µs | They lack times and pins, and no checksum covers them alone. Not built |
| 4. The whole digest in the slice | None | About 500 | About 3 µs | The root's log grows with messages. Nine batches would pass the inline limit, which adds a sync to the acknowledgement. Not built |
| 5. A header in the slice, and rows stored with the batch | 481, or none | 48 to 53 | 1.9 µs at the broker, 1.9 to read and check the rows, 0.8 to walk them | Chosen |

| Batch, with option 5 | Rows' record | Header in a slice of 256, and of 4 | At the broker | To walk the rows |
| --- | --- | --- | --- | --- |
| 64 of 1 KiB, one topic of 64 | 481 bytes, 0.7% | 17, 22 bytes | 1.9 µs | 0.75 µs |
| 64 of 1 KiB, mixed over 64 topics | 862, 1.3% | 21, 22 | 4.9 | 1.2 |
| 64 of 100 bytes | 417, 4.9% | 16, 21 | 2.8 | 0.77 |
| One of 1 KiB | None | 14, 19 | 0.01 | |

A header takes 20 ns to pack and 30 ns to unpack.

### On five nodes

Each node followed a fifth of the topics with a feed that always asked for rows. These are the cores of three kinds of thread, summed over the nodes. The machine was shared, so the totals
(2.8 to 3.5 cores) and the latencies vary more between equal runs than between variants. The main job's own rate was not run.

```sh
bench/point --rates 100000 --topics 64 --keys 1000000 --busiest 16 --then='--workload single --publishers 2000 --rates 30000'
```

| Load | Variant | Feed | Index server | Replicas' fetches |
| --- | --- | --- | --- | --- |
| 100,000/s in batches of 64 | No digests and no feed | | 0.10, 0.15, 0.14, 0.14 | 0.07, 0.07, 0.07, 0.06 |
| | Option 5 | 0.04, 0.03, 0.03, 0.03 | 0.14, 0.17, 0.17, 0.12 | 0.08, 0.09, 0.08, 0.08 |
| | Option 5, always hurried, one run | 0.13 | 0.24 | 0.11 |
| | Option 1, each feed reading all, one run | 0.19 | 0.18 | 0.25 |
| 30,000/s of single messages, one run each | No digests and no feed | | 0.14 | 0.04 |
| | Option 5 | Under 0.02 | 0.13 | 0.04 |
| | Option 5, always hurried | 0.05 | 0.26 | 0.04 |
| | Option 1, each feed reading all | 0.11 | 0.12 | 0.28 |

So the feeds cost about 0.07 cores at a fifth of the main job, mostly in wake-ups that do not grow with the load. With 4.6 µs for each batch, the main job should pay about 0.11 cores, or 2%.
Taking each epoch at once costs a quarter of a core, which alone would use up the 5%. That is why a feed works once a heartbeat, and hurries only while someone waits.

## What was decided on the way

- **A stride, and no partition.** The plan was that a Kafka batch's descriptor names its partition. But a broker does not know that a batch is Kafka's, nor the topic's number of partitions, which may change before the batch is ordered.
  The greatest common divisor of the routing numbers' differences tells any indexer, for any number, whether the batch lies in one partition. It also covers every batch of a topic with one partition.
- **A hash of the name, and no id from the root.** A batch that is on its way while its topic is deleted and made again would carry the old id, and be read by name but not counted. A lane also needs no lookup.
  SHA-256 costs nothing once it is cached with the name, and no user can aim at another's topic.
- **The rows are a record of their own, before the batch.** Inside the batch's record they would break readers of 0.3, which check its length. After it they would lie beyond a segment's highest reference, which is its length.
  As a record they get a checksum with their place, so the check is the one that every fetch has.
- **Headers lie beside the entries, not in them.** Readers of every release get the same 20 bytes, copied in one piece.
- **Slots of a one-partition batch need its rows.** A byte for each message in the header would make the root's work grow with messages.

## What went wrong

- A reader keeps pushed bytes until it has used them all, and never uses rows. It would have held each push for a second. It now subtracts them. A reader of 0.3 does hold them, within its bound of half its buffer.
- A replica paces a session that is behind until it reads within 1 MiB of a segment's end. A feed that works in bulk is never that near under load, so rows are fetched as repairs are.
- Looking up epochs by position skips those without messages, which mark changes of topics. A feed goes by number after its first, and begins with a marker of its own.
- The first two runs with digests had a median of 7 ms against 2.5 without. It was the machine: in turns, they had 2.6, 2.6 and 3.5 ms against 2.4, 5.6 and 6.5.

## What does not divide

Each node with a feed unpacks every header: 30 ns each, which is 0.002 cores for 4 M messages a second in batches of 64, and 0.12 if all were single. It also fetches every stored slice, as it does for any reader.

A batch with several topics is fetched whole by each feed that its 64 bits may match. If every batch mixed 64 topics, each feed would take 54 MB/s and about 0.15 cores at 4 M messages a second.
Sections by topic, each with a checksum, would cut the bytes and not the reads, and at 1.6 messages a topic their directory would be as large as the rows. So that was not built.

A filtered replay scans the epoch log, so it reads the headers too. In `FilteredReadTest`, a cold replay of a rare topic read 716 kB of the epoch log for 20 kB of batches.
