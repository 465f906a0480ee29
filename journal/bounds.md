# What bounds each queue and table?

Every queue and table in a node has a bound, and a stated behaviour when it is reached. This page lists the internal ones as of 0.6.
[Memory](memory.md#every-share-as-of-06) has the shares of memory that many of them draw on, and each feature's page has the limits that users meet.

## Brokers

| What | Bound | At the bound |
| --- | --- | --- |
| A lane's ring | `ring.slots` and `ring.bytes`. Its last quarter is for connections with a single batch | No credit. A batch that has come all the same waits |
| A lane's descriptors for one shard | Four times the ring's free places, or half of them if the shard is silent | The batch is taken, and its publisher is told to go no further |
| Parked batches | `parked.slots`, and a 32nd of that for one publisher | The publisher sends the batch again later |
| Outcomes that a client does not read | What it has in the ring | It is not read either |
| A segment's appends that wait for the disk | 16 MiB | The writer is not read |
| One connection's fetches | 4 MiB under way, and 1,024 waiting | It is not read |

## Shards

`RETRY` has the publisher send its batch again later, and `NOT_NOW` has the broker send the descriptor again.

| What | Bound | At the bound |
| --- | --- | --- |
| A publisher's unconfirmed outcomes | 4,096, and as many again from a name's earlier identities | `RETRY` |
| Those of a publisher over HTTP, which confirms none | 1,024, or 16 once its bucket's are half full | The oldest go |
| A bucket's outcomes | 65,536 | `RETRY` for publishers that have four or more, and for names beyond the 16 that they may have kept |
| A publisher's holds, copies included | 4,096 | `RETRY` |
| A shard's holds | `shard.holds`, the last quarter only for publishers with fewer than four | `RETRY` |
| Publishers | `shard.publishers`, and 65,536 in a bucket | The open fails as full. Nobody is evicted |
| Names | `shard.names`, and 4,096 in a bucket. Those of Kafka's producers may take seven eighths of each | The open fails as full |
| Transactors | The share `transactions`, and 1,024 in a bucket | The open fails as full |
| Staged batches | That share, 32,768 in a transaction and 65,536 in a bucket | The transaction is aborted |
| Streams of Kafka's transactional producers | That share, and 16,384 in a bucket | The transaction is aborted |
| Offsets that groups hold for Kafka's transactions | 1 MiB in a bucket | The commit of offsets is refused |
| Commits that groups hold for transactions | One for each member, and 1 MiB in a bucket | The transaction is aborted |
| All of those in one shard | Its part of the node's [memory](../docs/memory.md), which `ShardMemory` works out | As above |
| Checkpoints being stored | 8 | The step is skipped until the next round |
| Slices without a grant | 16 proposed, and 32 in all | `NOT_NOW` |
| Kept outcomes of temporary names' earlier publishers | 8 for each, 1,024 for a name, and 65,536 for a bucket | The oldest go |

## Conditions

| What | Bound | At the bound |
| --- | --- | --- |
| A bucket's keys | Its part of `condition_keys` | The oldest of a set is forgotten |
| Descriptors that wait for a grant | 16,384 in a shard | `NOT_NOW` |
| Ranges of the log from which a node loads keys | One, and 1,024 keys on their way to the shard | Others wait |
| A client's lookups in the log | 16, of which 8 by key | Others wait |

## The root

| What | Bound | At the bound |
| --- | --- | --- |
| Slices, and commands, waiting at the leader | 8,192 each | Refused as unavailable, and sent again |
| Slices in one entry | About 2 MiB | The rest go in the next |
| One loop's requests to the root | 16,384, for 5 s each | Fail as unavailable |
| Connections to `ROOT` and `PEER` | What the file descriptors allow. Beyond 64 nodes, a node's roles share one to the root | Refused as unavailable. For `ROOT`, the oldest is ended too |
| Status requests waiting at one node | 1,024 | Refused as unavailable |
| Reports that list every member, waiting at the leader | 500 ms of them | The status says that too many nodes are asking |
| Changes of the view that wait for a slow node | The connection's buffer | Skipped, and caught up later |
| Shards | 256, and what the [file descriptors](../docs/memory.md#file-descriptors) allow | Refused |
| Uncommitted entries; waiting read barriers | 1,024; 65,536 | Refused |
| Epochs that wait to be stored | Their share of the leader's memory, or 128 MiB | Nothing is granted |
| Nodes that are listed as slow | f, and one more for each 16 members | No further one is listed |

A voter keeps its last snapshot and the log since in memory, and their file must stay under 2 GiB.

## Index servers

| What | Bound | At the bound |
| --- | --- | --- |
| Recent epochs, stored slices, and blocks of the epoch log | `index.cache.bytes` each | The oldest go, and are fetched again if needed |
| Locations of closed segments | 8,192 | The least recently used goes |
| Open questions | 65,536 about locations, and as many others | Refused as unavailable |

## Readers, relays and groups

[Reads](../docs/internals/reads.md) explains windows, pushes and the shared tail.

| What | Bound | At the bound |
| --- | --- | --- |
| What a reader has fetched ahead | `bufferBytes`, plus a window, or a frame. Gaps can triple a window | It fetches no more |
| A reader's pushed bytes | Half of that again, and a second. A client's shared tail has its members' halves together, up to four buffers | The oldest go |
| Pushes that wait for one reader | 4 MiB for its loop, its socket's backlog, and half of the node's `unsent_frames`. 1 MiB of one batch for a filtered reader | They are left out |
| Messages that a shared tail's members hold | Their buffers together, and four times the largest at most, plus 50 ms of the tail | Those furthest behind read alone |
| Filters on a node | Its share of memory, and 16 for each fetching connection | Refused, and the reader goes elsewhere |
| A reader's entries | A sixteenth of `bufferBytes`, plus a frame | It gives no credit |
| Fetches of one client loop | 8 MiB, plus a window for each reader | Windows wait, and grow |
| A subscription on a server | Its filter, and 24 KiB of [`filters`](../docs/memory.md) if it has one | Refused as unavailable. With no credit or a full socket it holds no bytes, and waits its turn |
| Subscriptions on a connection | 8,192 | Refused as unavailable |
| A head's blocks | `relay.cache.bytes` in 512 stripes, and 30 s unused | The least recently used goes |
| A head's gatherings | 256, each reading up to 16 MiB ahead. Together they keep within [`feed_reads`](../docs/memory.md) | An idle one is closed, or the demand waits 100 ms |
| Groups of one bucket | 1 MiB, counting 16 KiB for each plus its topics and offsets. A shard's also keep within its part of [`groups`](../docs/memory.md) | Refused as full |
| A page of a list of groups | The buckets that take its names past 128 Ki characters | The client asks for the next |
| A member's waiting commits | One for each generation and set of slots, with the callers of the last 15 s | A later one takes its place |
| A member's passes | 64, each with 16,384 values of `position()` | The oldest are merged, which can repeat messages and skips none |

## The archive

| What | Bound | At the bound |
| --- | --- | --- |
| Jobs on a node | Four copies, one tidying, one other | Tasks wait |
| A copy | 32 MiB in segments, 256 MiB in a store, or 512 files | It stops short, and the rest is leased again |
| Topics in a copy | 128 | Others are copied in another pass over the log, with ranges of their own |
| Ranges under way for the same topics | 256 | None is cut |
| Edits in the root; files to delete | 1,024; 2,048 | No job begins that would add more |
| Holds | 1,024 | Backups are refused |
| A server's cache of expanded blocks | [`archive_cache`](../docs/memory.md), 512 MiB, and 30 s with no read | The least recently used go |
| Blocks that reads are using | A third of that, or one read | Reads wait in order |
| One read's blocks: a section for each of its kept topics | The whole share, or 64 MiB | It fails, and says to read fewer topics |
| Reading ahead | A third of the cache for all readers, and 48 requests | It reads less ahead |
| Footers and counts | `archive_pages` | The least recently used go |
| Bytes that are sent | The background budget for readers that catch up | Reads wait |
| Open requests | 1,024 | Refused as unavailable |

## The Kafka listener

| What | Bound | At the bound |
| --- | --- | --- |
| A connection's unanswered requests | 64 | It is not read |
| A loop's requests; its published batches; its unsent responses | 64 MiB each, or its part of [the share](../docs/memory.md) | Requests wait unread; batches wait; fetches get one record of up to 64 KiB, or wait |
| A loop's unanswered produce requests | What it has lately stored in 2 s, and 4 MiB at least | Requests wait unread. `RequestQueue` gives connections equal bytes. On an idle connection a request of up to 2 KiB passes, or 64 KiB if it stores nothing |
| A loop's requests that are arriving | The [tiers](../docs/internals/transport.md#flow-control) of other clients, so slow producers get only a part of the memory | Requests wait unread |
| A request that has begun to arrive, or a response | The [pace](../docs/internals/transport.md#flow-control) of other clients, while others wait for the memory. A request may stand still for 60 s otherwise | The connection is closed |
| A fetch | 16 MiB, and 30 s. Once half of the memory for responses is spent: what its client has shown that it takes in 250 ms, and 64 KiB at least | It is answered |
| The cache | `kafka.cache.bytes` | The oldest blocks go, down to one for each place. All go when nothing has been read for 5 s |
| Places in the log that are being read | 4 to 32 | They take turns of at least 500 ms |
| Partitions that are open for producers | Eleven sixteenths of `kafka_producers` | The one that has been idle longest is closed. If none is idle, `REQUEST_TIMED_OUT` |
| Connections' first records, beyond 16 for a partition | A sixteenth of it, and 11 minutes | The partition's oldest goes |
| The last writes of closed writers | The rest of it, which is more than the names of a node of that size | The oldest begins again as if its partition had moved |
| Partitions of requests in progress; of connections' last answers | Half of `kafka_fetches` each | Requests wait; they are not remembered |
| What it remembers of searches and of fetched partitions | `kafka_notes` | The oldest go |
