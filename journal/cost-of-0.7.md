# What do the fixes of release 0.7 cost?

Nothing that three runs can show, for the main job and for Weft's transactions without aborts.

0beb6ea7 and 949eccf5 took turns on a quiet 32-vCPU virtual machine. No run was discarded, and none had a violation.

```sh
bench/point --retention 512MiB --prime 15 --prime-rate 600000 --warmup 1 --seconds 6 --rates 500000
weft bench transactions --seconds 6 --warmup 8 --input 1000000   # on three nodes with f = 1
```

| Each run | 0.6 | 949eccf5 |
| --- | --- | --- |
| The main job's ack p50, ms | 6.2, 5.9, 6.2 | 6.0, 6.0, 5.5 |
| Its ack p99, ms | 14.3, 13.6, 16.4 | 14.2, 15.5, 13.9 |
| Its servers' cores | 6.1, 5.9, 6.0 | 6.2, 5.9, 5.7 |
| Commits a second | 1,989, 2,177, 1,976 | 1,999, 1,973, 2,146 |
| Their p99, ms | 15.5, 14.7, 14.1 | 15.4, 14.0, 15.8 |

Not measured on a quiet machine: Kafka's transactions, and [thinning](dead-bytes.md) beside many aborts or conflicts. Each bug's file has its other costs.

## Seeded tests that a shift in timing moves

Format 7 adds one refused join to each node's start. That alone failed nine seeded tests, and passed one that was expected to fail.

| Test | What it showed |
| --- | --- |
| `BrokenLinksTest` | [A bug](bugs/stranded-leader-takes-follower-for-dead.md), now fixed |
| `CrowdedReadersTest` | [An open bug](bugs/limited-readers-download-twice-from-thin-nodes.md) |
| `BehindTest`, `ManyFiltersTest` and two of `ChangingFaultsTest` | [Faults of the tests](replaced-tests-0.7.md) |
| `EvenOverloadTest.nothingMovesWhileUploadsFillTheLinks` | At f = 2 with brokers apart, a node is listed as slow in one of eight seeds. Not traced |
| `OverloadTest.aBacklogDrainsOnTheClientsOwnThinLink` | Large batches drained at 0.82 of the link at a11ea44c, against a limit of 0.9. Twelve later runs had 0.92 to 1.06. Not traced |
| `ReaderTest.stuckReadersAndAReplayHoldUpNobody` | An idle reader got 153 kB, against a limit of 131. Not traced |

The last three pass again only because later changes shifted them back. So does `SlowNodeTest`, which had a p99 of 955 ms in one case at 4d00643e.
