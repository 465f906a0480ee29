# 304. The memory of summaries and of the Kafka listener's tables

**Problem.** Each had a limit, but not one that fits 1 GiB. These sizes are worked out from the limits, and were not all provoked.

| What | Could take | Now |
| --- | --- | --- |
| Producers' sequences | 8,192 for each connection, at about 1.2 KiB: 10 MiB a connection | One list for each loop, oldest idle first |
| The root's tracks | 262,144 at up to 380 bytes. Tracks that had stopped growing kept 256 runs | The leader admits what fits, and all are thinned when their number doubles |
| A lane's notes | 8 MiB, and 131,072 names | Both sized from a share |
| Open questions | 32 of 16,384 partitions, and 262,144 backlogs | They wait, or the client halves them |
| A listing of 200,000 partitions | An object for each, in every waiting response | Made while it is written, once there is room |
| Searches, guessed ends, interests, cached summaries, writers | An entry for each partition, some for each user | `LruMap` |

The 1.2 KiB is the fall in a heap histogram when a producer with 915 open partitions closed. A sequence counts 2 KiB.

A command of the root cannot depend on one node's memory, so a query asks the leader first which topics fit. That also ended the
command that every starting listener wrote for topics that were set already.

**Cost.** The six new shares make the other shares of the heap a fifth smaller on a node with every role.

## Does a listener read only what it needs?

`weft-kafka/interop/run rare`, three nodes: 200,000 messages of 1,000 bytes, and 20 of a rare topic between them, read by kcat.

| Percent of the log's bytes | Read from copies | Sent by brokers |
| --- | --- | --- |
| Following the rare topic at the tail | 0.001 | 0.007 |
| A cold replay of it | 0.001 | 0.001 |
| A search by time | under 0.001 | under 0.001 |

Nothing needed changing. Lag was right too: 7 for a stopped Kafka group behind 1.5 million messages of another topic, in the command, the metrics and
the page. But the page called such a group exclusive, and it and the command said that it read all topics.
