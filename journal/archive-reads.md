# How are archived messages stored and read?

## The problem

Three readers want different layouts. One of the whole log wants positions in order, at 500 MB/s from a store that takes 50 ms for a request.
One of a small topic must not fetch the others. One of a key wants 20 messages out of 100 million. And Kafka's offsets, lag and size limits rest on
the topic index, whose samples go with each trim.

Unless a paragraph says otherwise, figures are from a machine of 32 cores at a load of 50 to 65, on JDK 17. Times are hints, and bytes are exact.

## The layout

| Option | Why not |
| --- | --- |
| Sort a whole file by topic and partition | A merge needs a block of every partition at once, which is most of the file. Not built |
| A block for each partition | 3,200 partitions in 8 MiB give blocks of 2.5 KB, and a footer of 3%. Not built |
| **Sort within sections of 8 MiB, with a topic's partitions sharing blocks** | Chosen. A small topic costs a request for each section |

A topic with 1.00% of the bytes fetched 1.02 to 1.06% in five runs, and 2.11% in two with a longer log (`bench/archive-replay`). The second figure very likely had an archiver's reading back in it. Since the script waits for that, three runs gave 1.07%, beside 1.05 to 1.78% without the wait.

One `FileWriter` takes 234 to 295 MB for a second of CPU with random values of 1 KiB, and its file is 3.7% larger than the values. With JSON it takes 314 to 414 MB, and the file is 19%.
That is with 64 topics of 16 partitions.

## The read

A standing pull would need state, credit and heartbeats on the server. Requests that stand alone need none, and any server can take over. The server reads
ahead, since half of a reader's buffer does not cover 50 ms at that rate.

| Version | First pass, MB/s | Second pass |
| --- | --- | --- |
| Answers of 4 MiB, one buffer for a section, the next request after the check | 306 to 395 | 310 to 512 |
| Answers of 2 MiB, pooled pieces, the next request first | 599, 364, 275 | 726, 442, 438 |

The three changes were not timed apart, and the ranges overlap, so their gain is not shown. In the first version's profile, the server's loop spent three quarters of its time in three copies:
rows to items, items to the frame, and the frame to the socket.

That loop takes 1.3 CPU seconds for a GB, which allows 770 MB/s. But with one request open it idles while it asks the root, and while the answer travels. So a reader of everything now has four open.
In turns on a machine of its own, where a star marks a host short of processors:

| Requests open | First pass, MB/s | Second pass |
| --- | --- | --- |
| One | 281\*, 322\*, 322 | 318\*, 331\*, 375 |
| Four | 353\*, 436, 379 | 442\*, 539, 433 |

On another host, one request gave 376 and 418. The gain is less than that sum promised, and what limits it now is not traced. The script's delaying proxy, in Python, has not been timed alone.

## Keys

The first format had a Bloom filter for each block, of 12 bits a key. Working it out for 100 million messages ended that: all 150 MB of filters must be read,
and one block in 300 passes wrongly, which is 34 MB more. Pages of plain CRCs cost 4 bytes a key, and a search reads one page of each file.

With 5 million keys of 20 tiny messages each, in segments, a search read 3.1 MB. It took 73 to 108 ms with a request for each block, and 53 to 99 ms with the blocks side by side.
A new client's first took 300 ms. The aim was 50 ms.

`bench/archive --one-key`, with three nodes, values of 32 bytes and a new key for each read over HTTP, gave a median of 219 ms on a machine of its own. It was not profiled.
A request covers only 32 files, and requests go one after another, so that is the first thing to try.

## Counts

Kafka's listener, lag and size limits all ask the index. So files carry counts, and the index asks them, which gave all three at once. It also made every
fetch depend on the store, for the partition's start. Hence `Lookup.startIfKnown`.

Counts by slot would cost an archiver 256 lookups for each topic and range. They were left out, so some lags are bounds.

## Wrong guesses

- That a failed job can simply be done again. A job makes dozens of requests, and with one in ten throttled, `ArchiveReadTest` saw nothing archived at all. `RetryingStore` repeats single requests.
- That a Kafka consumer within 64 records of the end may as well read the log. A small topic then never looked compacted. Now a consumer stays in the files until it has passed them.

## An independent test

It ran three real nodes, with MinIO and without, from about ec093505: 136,000 acknowledged records in five kinds of topic through kills, pauses and a killed store, checked by
Weft's readers, a group that shares keys, reads by key, Kafka's consumers and searches by time. Then damaged and missing objects, a forced trim, re-created topics, wiped nodes, a restore and a recovery.
Those runs found the first three faults. Reading the code found the others.

| Fault | Cause | Now |
| --- | --- | --- |
| With a store, 7 of 60 searches by time in a compacted topic gave an unexpected offset. Fetches failed once compaction was turned off | A place in compacted files had the count of the last survivor before it, and scans of the log counted on from that | A place has its message's own offset. Positions in the log are counted in the log's files |
| After a forced trim Kafka's consumers stalled, and a group's loss was "exactly" 0, until a restart | Indexers remembered where the topic began | The view counts the archive's losses |
| A trim said that a group loses 5,990 messages of a kept topic | It counted all below the position | Kept topics are left out |
| After a seek to what is kept, a reader that a trim overtook was not told | It took its marks at its first visit to the archive | It takes them at the seek |
| A reader got a value from the log, and silently missed its dropped tombstone | Its marks assumed that it read only files | A mark says how far that holds |
| A new reader was told of tombstones whose values it never saw | It passed only those already dropped | It passes all that were their keys' only messages |
| Slots were told of each other's losses | All were judged at the lowest position | Each is judged at its own |

Tombstones could instead age only once the log has been trimmed past them. That needs no mark, but a log with no retention would keep them for ever.

On 8ad436f3 the run with faults and a store, and that with damage, found nothing. Nor did rights, one node's damaged segments, or disks that filled with a kept topic or behind a hung store.

## Whose loss it was

Files knew nothing of slots. So when a floor or the log's start passed unread messages in the archive, every member of a group was told, whoever's they were.

| Option | Why not, or what it costs |
| --- | --- |
| The root keeps each slot's last dropped message | 2 KiB for each kept topic. It misses messages that were never copied, and topics that only the whole log's files have |
| A copy asks the index 256 times for each topic | Each lookup walks all slots |
| **One lookup gives all slots' last messages, and the file carries them on** | Chosen. A page for each topic in a file, and one section is read where the kept messages begin |

## Left open

- The index does not count by both slot and partition. So a member that has not read beyond its topic's highest floor since it began can be told of an own message that was [hidden already then](bugs/groups-share-told-of-message-hidden-before.md), if the topic loses others.
- After a forced trim or a recovery, Kafka's partitions begin at the last loss, since nothing else would tell its consumers. One recovery left Weft's readers 11,379 messages, and Kafka's 611.
- A store that hangs shows in the status after about 25 s. If the disks fill sooner, the advice is to trim.

## Marks, borders and counts, as of 0.6

A listed file may be merged away before it is read. So the server lists again before it reports a file as missing.

A group's position does not show what its members have been handed. So where it would count as having seen nothing of a topic, a member hands over that topic's first message only once the shard has stored a `NoteDelivery`.
No count shows where a dropped tombstone lay. So a reader that a floor has passed asks the archive from its own position, before it moves up.
A scan for a condition accepts no dropped tombstone at all.
Files also note where each slot's last message lay, so a reader of some slots is told only of its own loss.

A reader may pass over a message only if it never gets an older one of that key. The last tombstone or uneven floor that it passes over is its *border* in that topic.
Below that it gets only what the topic's files have, less the rows that another partition has replaced, and it waits until no key repeats in them.
A reader notes uneven floors in any topic, so it has that border even if compaction is switched on later.

The log still has the older values. So a reader that names other topics too reads both, and `SiftedSource` drops from the log what the files lack.
Marks from before format 6 promise less. They hold until a cleaning first flags rows, and their readers get hidden tombstones meanwhile.

The [topic index](../docs/internals/topic-index.md) has no samples below the brokers' start. But each file has its partitions' counts before it, and after each block. So a lookup bisects the files by those counts, and reads one block.
Kafka's offsets, searches by time, limits on size and lag therefore need no logic of their own for the archive. Files do not count slots. So in the archive, the lag of a group that shares keys can be an upper bound. A compacted topic's lag includes the messages that were dropped, as in Kafka.

Compaction leaves gaps, so a Kafka listener takes the offsets of such records from the files, and does not count them. Where a recovery or a forced trim has since numbered records by position, that overrides the files. If a partition's last records were dropped, it sends an empty batch that takes the consumer to the end.
A fetch of new records must not wait for the object store, so it gives the partition's start as unknown until the indexer has that in memory.
A fetch leaves out a partition whose offset is not found in half a second, unless it has no other. The search goes on for the next fetch.
