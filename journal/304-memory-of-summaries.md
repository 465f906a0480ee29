# 304. The memory of summaries and of the Kafka listener's tables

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
