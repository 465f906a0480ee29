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
