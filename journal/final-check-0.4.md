# Does release 0.4 keep its promises?

Someone who wrote none of the code listed what the brief and the manual promise, and compared that with [the audit](../audit/PROMISES.md).
The audit had no client for any feature of 0.4. None of its faults lost unsynced data, failed a single disk or touched the archive's store.
`audit/features` now records all of those features at once, under such faults, and checks the record.

## Promises

"Kept" means that no run below broke the rule. [The audit's list](../audit/PROMISES.md#features) names the rules.

| Promise | How it is checked | Verdict |
| --- | --- | --- |
| An acknowledged message keeps its position through f lost disks | Disks are wiped, rolled back, damaged, failed and replaced. All acknowledgements and reads must form one log | Kept |
| It is synced before it is acknowledged | The file systems of f nodes, or of all, are shut down without a flush | Kept |
| Each position has one message, with no gap, in send order and real-time order | Every position of the run must be known, and is compared with its send | Kept |
| What was reported lost never appears | Losses, conflicts and HTTP's refusals are looked up in that log | Kept |
| `publishIf` is linearizable | Ten clients contend for skewed keys, some with timeouts of 300 ms. Each success and conflict is held to the log's order | Kept |
| HTTP stores a batch with a key once, also with a sequence or a condition | Requests hang up after 30 ms, race through three nodes, and are repeated minutes later | Kept |
| Nothing is trimmed before the archive has it, and readers cross the border without a gap | MinIO is killed, paused and has connections broken while nodes fail. Replays, groups, HTTP and Kafka's consumer are followed message by message | Kept |
| Each topic keeps what its retention says | Topics of 10 s, 80 s, 2 MiB and for ever, on a log of 40 s. A read may pass only what could have expired | **Broken [once](bugs/storage/sized-topic-hidden-early.md)** |
| A reader is told of what it has lost, and not otherwise | The same reads, some of which dawdle | Kept |
| Compaction keeps each key's last message at its position and offset, and no deletion is missed untold | A fifth of one topic's messages are tombstones, which stay for 15 s | Kept |
| A read by key is exact | With and without `index.keys`, in Java and over HTTP | Kept |
| Quotas bound rates and topics | One user floods through Weft's client and HTTP, replays a topic, and tries eight topics with a quota of three | Kept |
| A node carries on when one of two disks fails or fills | Progress is required meanwhile, and only a voter that lost its root's disk may stop | Kept |
| `start-without` loses nothing, and clients carry on | Up to f voters stay away after a power cut, and return with their disks or none | Kept |
| Named publishers, groups' commits, Kafka's producers, rights, backup, recovery, upgrades | The other scenarios of `audit/run`, and `audit/upgrade` | Not part of these runs |

## Not checked

[The audit's list](../audit/PROMISES.md#not-covered) is complete. These matter most:

- Copies are not counted. The disks here have no cache of their own, tear no writes and never hang.
- Deleting a topic, changing its settings or partitions, a forced trim, and a damaged or missing file in the store.
- The new features during an upgrade, a recovery or a restore.
- Any load above about 1,000 messages a second. Shards never forget a key for lack of memory, and archive files are small.
- Deadlines. The rules take the earliest time at which a message may go, so a false `TrimmedException` shows only if nothing ahead of the reader was that old.
  The bound on `publish.rate` has a tenth of slack, and that on `read.rate` nearly a half, for what a reader fetches ahead.

## Choices

| Question | Choice | Why not the other way |
| --- | --- | --- |
| How to cut power on one machine | ext4's shutdown call on a loop device. It also serves as a disk that returns errors | A kill keeps the page cache |
| How to check linearizability | The log's order is the witness, so each call is checked alone | A search for an order is slow, and needless when positions are given |
| How to judge reads of topics that delete | Each message has the earliest times at which it may expire or be compacted, and one walk serves all kinds of reader | The earlier rules know one trim point for the whole log |

One wrong guess: 16 conditions over HTTP that got 504 with a position looked like a fault. In each, the key's first message after the named position
was on the compacted topic and had been replaced, which is the case that [the manual](../docs/http.md#conditions) gives.

## Runs

Each has both clusters, on a machine that was busy with other work.

| Commit | Seed | Seconds | Positions | Faults | Failures |
| --- | --- | --- | --- | --- | --- |
| d91e79a8 | 1 | 100 | 197,093 | 43 | None. A first try did not start, since the audit set `data.dir` twice |
| 23c057e7 | 2 | 250 | 443,627 | 109 | None |
| ef83f1e5 | 3 | 110 | 226,295 | 37: admin's trims, power cuts, failed disks, the store's and short ones | None. A first try did not start, for a missing import in the rules |

## The other checks

After e2931560 the code changed twice: one change to the shards was taken back, and the web page was mended.

| Check | Commit | Verdict |
| --- | --- | --- |
| `audit/features` again, seed 70134 | e2931560 | **Failed** with f = 1: [a topic kept less than its `retention.bytes`](bugs/storage/sized-topic-hidden-early.md) |
| `audit/run --seconds 150`, seed 750362 | ef83f1e5 | All seven scenarios passed |
| Simulator seeds -2,000 to 7,999 | 90dce013 | None failed |
| The soak, 30 minutes | 2fab1901 | No violation in 9,014,992 messages |
| `.ci/run` in a fresh clone, at a load of 100 | 2fab1901 | The rolling upgrade, the data of formats 1 to 3 and the tarball passed. **Four checks failed**, below |
| Eight scripts of bugs in release 0.1 | e2931560 | All passed |
| 120 scripts of later bugs | e273fb41 | 111 passed. One takes offsets for positions, and eight did not stage their case |

- The web page drew no nodes, since a rename had missed its script. Fixed.
- `PushbackTest` and `CrowdedReadersTest` failed for [one change](single-messages.md), which was taken back.
- `KafkaBoundsTest` read 54 MB, where its bound is 40. That was not reproduced, and is not fixed. `ScanFilter`'s unfiltered trials are the suspect.

One script did not stage its case because a disk with 45 MiB to spare was full for under 10 s, while extents and the files that they moved to both took room. With a wait there, it passed.
