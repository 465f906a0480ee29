# How does a node stay within its memory?

## 43. Bounding answers

### Problem

A request of 13 bytes can ask for an answer of megabytes: `ListTopics`, `ListGroups`, `ListUsers` or `DescribeGroup`. A node
passed up to 16,384 requests on at once, so the shard or the root built that many answers for a connection between nodes,
which has no bound. And each client connection could leave 64 MiB unread, checked only at the end of a turn.

`UnreadAnswersTest` sends 30,000 such requests to three nodes with 256 MiB each, and reads nothing. Before 36247d2 the
cluster then answered nobody.

### Options

Only the last two were built.

| Option | Verdict |
| --- | --- |
| Refuse a large reply while its connection is not writable | One line for every service. But the answer is still built, on the root's loop, and a shard keeps it on the heap until a commit |
| Stop reading from a client that has a backlog | Does not bound what one read has already brought, and Netty reads a socket to its end once the peer has closed |
| Pages | Changes four requests, and many small answers at once are the same problem |
| **A turnstile for each kind, on the node that is asked** | One list and eight descriptions at a time. Nothing further on ever sees more |
| **One budget for all that clients have not read** | Also covers streams, which under TLS are memory and not file ranges |

A budget that is simply spent would let a few deaf clients shut everyone out for good. So only what the socket refuses is
charged, and above half of the budget a backlog that stands still for a second is dropped.

### Costs

- Descriptions for a shard that is down hold their places for up to 2 s, and those for other shards wait behind them.
- Under that much pressure, a reader that has paused for a second loses its connection and must make another.
- A shard or the root can still hold one turnstile's worth for each node of the cluster.

## 126. Caches that outgrew the node

`audit/run --scenario f2-heavy --seed 828793` stopped a node with 1 GiB of buffers, which is the default on a machine of 2.5 GiB.
A probe at `7866bba` showed why, in MiB:

| Moment | Kafka's cache | Buffers in use | The allocator's pool |
| --- | --- | --- | --- |
| Steady load | 57 | 350 | 472 |
| Consumers catch up | 255 | 703 | 964 |

The cache for filtered reads may take 256 MiB as well. Nothing leaked: the two defaults were fixed sizes, and the pool keeps a
whole chunk of 4 MiB for any block that is left in it.

| Option | Why not |
| --- | --- |
| Catch the failed allocation | It fails on whichever thread comes next, such as a broker's |
| Evict when the pool is nearly full | Evicting a block seldom frees its chunk |
| Cut each default to a sixteenth of the buffers | Chosen. The scans' read-ahead shrinks with the cache |

That was not all. In the next run the relay stopped: each of its loops may have 64 fills, each 8 MiB ahead, outside the cache's
count. Closing fills above a budget would pull their bytes twice on large machines too, so their read-ahead is cut to fit instead.

A machine of 10 GiB or more keeps its caches' sizes. The cut is made where the process starts, so a simulated run does not depend on the
machine. It is a margin and not a proof: a node's bounds still do not share one budget.

## 161. One budget for memory

At 2a076a4, clients within the documented limits stopped nodes of 1 GiB: 55,000 groups and one kill, thirty Kafka consumers of
8 MB records, or forty filtered readers of the largest batches. [126](memory.md#126-caches-that-outgrew-the-node) had only cut two caches.

| Cause | Size |
| --- | --- |
| A reader inside a node always got one batch, whatever its read-ahead | 64 fills for each loop and 32 scans, at 16 MiB |
| A Kafka fetch always got one record, and the cache always kept 32 blocks | 8 MB each, and again while a response is encoded |
| Every group had four tables of 256 slots, on the heap and in every checkpoint | 8 KiB each, 512 MiB at the limit |
| A pooled buffer points at its thread's cache, and scan threads came and went | We took this, from Netty's design, for the cause of the 740 dead caches. Scans now reuse their threads |
| Limits on publishers, names, users and filters were counts or constants | Up to several times the heap |

### The design

Only the last was built.

| Option | Why not |
| --- | --- |
| Refuse in the allocator | It fails on whichever thread comes next, also one that must finish to free memory |
| One pool for all uses | Readers could starve the copies that acknowledgements wait for, and a use that holds memory while it waits for another's can deadlock |
| **A fixed share for each use, from weights over the node's roles** | An idle use's share is wasted |

A share admits its limit, or one taking of any size while it is empty. Refusing what does not fit would have made the largest
batch unreadable on a small node. Waiters go in order, or small windows would starve a large one. Read-ahead takes only the first
half and never waits, and an idle fill or scan lets go when somebody waits. Without that, two large batches that nobody wants
block all readers until they time out.

A shard cannot refuse what its predecessor committed, so a count of what the node holds now would pass until a failover. Each
shard instead gets the part of the share that leaves room for all that its node may inherit. An even quota for each bucket was
ruled out on paper: 58 KiB, where the table of Kafka's topics alone needs megabytes in one bucket.

Idle groups are packed, so 60,000 fit rather than being refused at about 5,000. New groups stop at three quarters of the share,
or a flood of them would keep the members of old ones from joining.

The allocator gets one arena for each 128 MiB, where Netty would make 17 for 410 MiB. We did not measure that by itself.

### File descriptors

A fixed reserve cannot fit both three nodes and a thousand: here a node's own use went from 190 to about 450 under load. So it
counts them, and clients get the rest less a reserve. A socket may be a peer's until it says HELLO, so 64 more may be greeting.
Closing the oldest at once would let no TLS handshake finish in a flood, so the node stops accepting and gives each a second.

### Results

`weft-testing/limits`, on three nodes with `-XX:MaxRAM=1g` and 1,024 descriptors. They shared 32 cores with other work, at a
load average of 70 to 130, so the waits say little. One node is killed for a tenth of each run. No node stopped in any run.

| Run | Commit | Acknowledged, violations | Most resident | Live heap, last quarter to the one before | Ack p99, longest |
| --- | --- | --- | --- | --- | --- |
| `--minutes 2`, without the tunables of `bin/weft` | a5d09f8 | 246,000, 0 | **1,405 MiB: failed** | 0.91, of means | 252 ms, 1.1 s |
| 10 minutes, JDK 17 | df817ef | 1,206,000, 0 | 937 MiB | 0.95 | 432 ms, 2.8 s |
| `--minutes 4 --secure`, JDK 25 | df817ef | 486,000, 0 | 994 MiB | 0.98 | 9.5 s, 15.6 s |

The first run started its nodes without the glibc settings of `bin/weft`. With them and no other change, a one-minute run stayed
under 780 MiB at its samples. So those settings, which were made for speed, are also what keeps a node within its machine. After that
run the test of level memory was changed from the mean of the samples to their least, since batches in flight moved single
samples between 100 and 220 MiB. Under TLS the margin is thin, and resident memory was still rising by 4% a minute.

In ten minutes the tables stopped at 14,427 groups with names of 249 characters beside the largest commits, 115,127 publishers of
which 21,586 had names, 394 users with 200 rights each, and 10,000 topics.

`SmallNodeTest`'s three tests and `KafkaMemoryTest.consumersOfTheLargestRecordsTakeTurns` fail just before b3c287c. The test of
filtered readers at first passed there too, with one node and readers of ten messages. It fails with a second broker and readers of
two stripes each.

A draw is one atomic operation for a frame or a window. At 200,000 messages a second on three nodes, 6 of 605 samples of Java
code in a flight recording were in the budget. Native code is not among those samples. No run with and without it was compared.

## 304. The memory of summaries and of the Kafka listener's tables

**Problem.** Each had a limit, but not one that fits 1 GiB. These sizes are worked out from the limits, and were not all provoked.

| What | Could take | Now |
| --- | --- | --- |
| Producers' sequences | 8,192 for each connection, at about 1.2 KiB: 10 MiB a connection | One list for each loop, oldest idle first |
| The root's tracks | 262,144 at up to 380 bytes. Tracks that had stopped growing kept 256 runs | The leader admits what fits, and all are thinned when their number doubles |
| A lane's notes | 8 MiB, and 131,072 names | Both sized from a share |
| Open questions | 32 of 16,384 partitions, and 262,144 backlogs | They wait, or the client halves them |
| A listing of 200,000 partitions | An object for each, in every waiting response | Made while it is written, once there is room |
| Searches, guessed ends, interests, cached summaries | An entry for each partition, some for each user | `LruMap` |

The 1.2 KiB is the fall in a heap histogram when a producer with 915 open partitions closed. A sequence counts 2 KiB.

A command of the root cannot depend on one node's memory, so a query asks the leader first which topics fit. That also ended the
command that every starting listener wrote for topics that were set already.

**A mistake.** At first whole writers were dropped. The next one took its own last write for another listener's and closed the producer's connection,
which costs records with `acks=0`. A closed writer now leaves two numbers, under the position of that write.

**Cost.** The six new shares make the other shares of the heap a fifth smaller on a node with every role.

## 313. What was still outside the memory budget

Six things could outgrow a node of 1 GiB. They were found by reading, and none had stopped a node in a run.

| What | Was | Now | Considered |
| --- | --- | --- | --- |
| The root's log | 80 MiB | Its share lowers `root.snapshot.entries` | A bound on bytes alone was built first. The library keeps a tenth of a period behind each snapshot, so the period has to shrink too |
| Epochs that wait for the archive | 128 MiB | The leader refuses slices before they enter the log | The old bound is applied by every voter and when old logs are replayed, so it cannot depend on a node. It stays. On full disks the new one is lifted, since a trim needs the slices that close segments |
| The catalog | No bound | The leader registers no segment for batches | Refusing slices would also stop groups |
| Outcomes of temporary names' earlier identities | 65,536 in each bucket | The owner records that a bucket forgets some | Replay must give the same state, so it cannot look at the node's memory. Refusing opens would stop Kafka's producers for a day |
| A relay's pull from another | A batch beyond its credit, for each of 64 fills | Counted on arrival, and dropped if nobody waits for it and the share is spent | Its size is not known beforehand |
| A disk thread's buffer | 4 MiB for each of up to 18 | 256 KiB once the share is nearly taken | Fewer threads would make segments wait for each other's syncs |

The test of those outcomes found a further fault. Once the share for outcomes was spent, a publisher with four unconfirmed ones was told to
retry. One that has eight kept, as a Kafka producer's does, confirms none before its ninth, and waited for good. A name may now always have 17.

The shared part of the heap went from 60 to 70%, since these came out of the rest. Other shares of the heap still shrank by up to a quarter.

**Results.** `weft-testing/limits`, ten minutes each, on 16 cores that other work shared at a load average of 30 to 70, so the waits say little.
No node stopped, and each run acknowledged 1,206,000 messages with no violation.

| Commit | TLS | Most resident | Last quarter to the one before: live heap, resident | Ack p99 |
| --- | --- | --- | --- | --- |
| 1f2f79e7, before | yes | 940 MiB | 1.01, 1.06 | 0.8 s |
| 06f49e35 | no | 895 MiB | 1.01, 1.05 | 0.5 s |
| 95068a81 | yes | 936 MiB | 1.01, 1.06 | 13.5 s, with dozens of changes of leader |
| 95068a81 | no | 876 MiB | 1.04, 1.01 | 1.4 s |

Most of the rise in resident memory is the node that is restarted at 3.5 minutes, which is still warming up. In the first run with TLS, one of
the others stayed between 764 and 796 MiB from the third minute on, and the other between 839 and 876 from the sixth.

Three nodes of 1 GiB with `retention.time=30s`, 500 messages a second and kcat consumers that came and went kept 26 to 30 MiB of live heap for
half an hour, and at most 34 of Netty's thread caches.

## Every share, as of 0.6

Seven tenths of the heap and three fifths of the buffers are cut into shares. One thing of any size passes through an empty share. The sizes are for 1 GiB, with the default roles and Kafka.

| Use | MiB | When it is spent |
| --- | --- | --- |
| **Buffers** | | |
| `unfinished_frames`, `unfinished_small_frames` | 21, 8 | Clients' frames [wait their turn, unread](../docs/internals/transport.md#flow-control), and slow clients get only a part of the share. A client whose frame stands still for seconds, or would need over a minute, is closed |
| `unsent_reads` | 16 | Readers take turns in the same way, and each frame is sent to its end. A reader that stands still for seconds, or would need over a minute for what it holds, is closed |
| `unsent_frames` | 16 | For other answers. From half on, streams pause early, nothing is pushed, and a client that reads nothing for seconds is closed. A large answer that finds no room fails, and the client asks again |
| `web_answers` | 5 | The page and `/metrics` answer 503. Answers over 256 KiB do so from half on |
| `http_reads`, `http_lines` | 5, 3 | Reads over HTTP take turns, and slow or throttled ones give up what they have read ahead. Messages of up to 16 KiB need no turn. A client that leaves its lines unread for 2 s, or only trickles, is closed |
| `rings` | 16 | Publishers wait. It bounds the default of `ring.bytes` |
| `appends` | 16 | Copies are not read from other brokers until the disk has taken some |
| `disk_reads`, `feed_reads`, `kafka_reads` | 10, 16, 13 | Reads take turns. From half on, nobody reads ahead. A relay drops what another has sent it too early |
| `archive_writes` | 16 | The archive's files are a twelfth of it, and 64 MiB at most |
| `archive_cache` | 16 | Reads of the archive take turns, and read less ahead. It is 512 MiB at most |
| `index_cache`, `feed_cache`, `kafka_cache` | 10, 16, 13 | The oldest goes. They bound the defaults of `index.cache.bytes`, `relay.cache.bytes` and `kafka.cache.bytes` |
| `tail_cache` | 16 | Readers that are further behind are served from the disk. It is 1 GiB at most |
| `epochs` | 8 | While the epoch log cannot be written, nothing more is ordered, and `weft status` says so. It is 128 MiB at most |
| `kafka_responses` | 10 | Fetches and large answers wait. A client that reads nothing for seconds, or only trickles, is closed. Lookups of groups and offsets take turns for as much again |
| `kafka_records` | 28 | Fetches whose first record is over 64 KiB take turns, and slow consumers get only a part. It has at least this size, beside the three fifths |
| **Heap** | | |
| `connections` | 21 | Told to use another node. One counts 8 KiB, or 48 KiB with TLS |
| `requests` | 7 | Requests over 512 bytes are refused for now |
| `http_requests` | 9 | Status 503. A body counts as it arrives, and until its outcome. Small bodies may take a quarter more. Open reads and batches of named publishers count 16 KiB each, and members of groups 112 KiB, and may take half whatever bodies hold |
| `http_batches` | 2 | Reads over HTTP take turns at expanding compressed batches, and slow ones give theirs up |
| `users` | 7 | A new user is refused. One counts 1 KiB, and about 140 bytes for each name in its rights |
| `filters` | 5 | Subscriptions get three quarters at most. A filtered reader is told to use another node, and after three refusals fetches for itself if its rights allow. From half on, a replica closes idle connections with filters that have not been used for 2 s |
| `parked`, `holds` | 5, 5 | A shard sends back batches that are ahead of their publisher's next one, and they are sent again later. They bound the default of `parked.slots`, and `shard.holds` |
| `publishers` | 33 | An open is refused, at about 90,000 publishers or 17,000 names. They bound `shard.publishers` and `shard.names` |
| `groups` | 49 | New groups are refused from three quarters on, and then new members and offsets. An idle group counts 700 bytes and its name, one with members 8 KiB more, and a named offset about 300 bytes |
| `name_history` | 5 | Temporary names forget the outcomes of their earlier publishers. Their counts stay |
| `transactions` | 5 | New [transactors](../docs/transactions.md#limits) are refused from half on, and then a transaction that grows is aborted. A transactor counts 1 KiB, each partition of a Kafka producer 320 bytes, and each batch of an open transaction 112 bytes |
| `condition_keys` | 9 | Shards forget the oldest keys of conditional topics, and older conditions on those are looked up in the log. A key counts 25 bytes |
| `topic_index` | 24 | Samples are stored sooner, and read from the store again. Questions are refused for now. Allow 3 KiB for each busy topic, and 100 bytes for each of its partitions, or the index writes far more and may fall behind. It is 256 MiB at most |
| `archive_pages` | 5 | Footers of the archive's files are read again |
| `compaction_keys` | 7 | Compacting a topic with many keys takes more passes |
| `root_log` | 9 | A snapshot replaces the entries. It bounds the default of `root.snapshot.entries` |
| `catalog` | 9 | No new segment takes batches until a trim, and `weft status` says so. A segment, or a file of the archive on the brokers, counts 70 to 350 bytes |
| `topics` | 32 | [New topics are refused](../docs/topics.md#limits). It has this size with any memory, beside the seven tenths. Any node may hold it, and voters count it |
| `lag_questions` | 7 | A group with over 11,500 partitions, or as many topics times members, gets an upper bound as its lag |
| `kafka_producers` | 9 | Idle partitions of producers are closed, and reopened at their next batch. While all are busy, batches for others wait. An open one counts 2 KiB |
| `kafka_fetches` | 7 | Fetches of more than 16 partitions take turns, and stop waiting for new records. A partition counts 1 KiB |
| `kafka_notes` | 7 | The listener forgets the oldest that its searches have found, and searches again |
| `kafka_requests` | 14 | Requests wait unread, and connections get equal bytes. Those with long lists may take half as much again, at 256 bytes an entry, and take turns for that |
| `kafka_scans` | 24 | Places in the log take turns. One for each 16 MiB is read at a time, from 4 to 32 |
| `kafka_groups` | 9 | Groups without members are let go. Then `COORDINATOR_NOT_AVAILABLE`, for new groups and members from three quarters on |

A node counts the descriptors that it uses itself, keeps 320 and a thirty-second of `ulimit -n` in reserve, and leaves the rest to clients. While the node is full, it keeps at most 64 sockets on each port that have not said who they are, and closes any of those after a second.
Shards may take a third of the lowest `ulimit -n` of any broker, sequencer or voter, with f nodes lost. A new cluster gets no more than fit on the nodes that have joined, by its leader's limit, and the leader logs a warning.

These are outside the budget:

- What roles keep to find topics, whose records they share: about 50 bytes a topic for each role and lane.
- A listener's 3 MiB of remembered resets.
- What the page and the metrics keep of groups: 4 MiB of topics' names, and then 16 names for each further group.
- What one thread copies or expands at a time: a batch, and 4 MiB of pushes. A broker checks one large compressed batch at a time, in up to 32 MiB.
- The archive's answers on their way to a node's own readers: four at a time on a small node. They count once they have come.
- What Kafka's clients with `acks=0` leave unread when they close: about 16 MiB for each of the listener's threads, and a few KiB for each connection. More waits in the JVM's temporary folder.
- A voter's last snapshot, which is a copy of what its shares bound.
