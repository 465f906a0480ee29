# Do the standby, Kafka's transactions and the HTTP clients keep their promises?

An independent check at d86e8326, with real processes on four crowded cores. One run of a pair under faults was repeated at fe3f4279.
The load came from Java's command line, Python's client and librdkafka, with a transactional copier. Faults were kills, pauses, emptied disks, restarts of a whole cluster and a reshard.

## What held

| Promise | Check |
| --- | --- |
| A switch loses and repeats nothing | Five switches between clusters of three nodes, two of them with a kill, over 79,000 messages. Three more under `weft bench`, with 365,000 |
| A standby equals its primary | Messages, Kafka's offsets, commits and lag. Also with compaction, trims, floors, deleted topics, added partitions, a pause longer than the retention, and data of 0.5 |
| A promotion keeps what the standby served | Three in a row under load, with a node killed, a node emptied, or all restarted. The copier's output equalled its input |
| No position has two messages | Promotions beside a running primary, and in the middle of a switch. A backup with the hole was restored |
| Conditions, keys, names and open transactions carry over | One case each, through switches. A promotion aborted the transactions |
| Operators' mistakes are refused | A second standby, commands at the wrong cluster, a detached standby's promotion, and a restored or replaced primary |
| Kafka's transactions are atomic | 3,058 commits and 1,219 aborts under faults. Zombies, timeouts, forgotten ids, deleted topics and groups, limits and rights, with librdkafka or Java's client |

## What did not

The verdicts are those at d86e8326.

| Part | Find |
| --- | --- |
| Standby | **A switch to a standby with a tighter `retention.bytes` emptied the log on both clusters**, with no warning |
| Standby | A batch or a backlog larger than `follow.window` was never ordered, and the status went on blaming a standby that had caught up |
| Standby | A new standby that could not begin said that its root had no leader |
| Standby | A promotion could log that data was missing, and advise a recovery, when nothing was. The status counted the hole as messages |
| Standby | Some refusals took 10 to 60 s. A local pair with TLS could not switch |
| Kafka's transactions | librdkafka waited until its timeout for an id that is too long, and at a standby. No log said why |
| Clients, fixed | [A cancelled wait ended a reader](bugs/python-reader-ends-after-a-timeout.md), [publishers and members crossed into another history](bugs/http-clients-cross-into-another-history.md), and [a header's name was changed](bugs/node-client-changes-header-names.md) |

As the manual says, a standby whose primary is gone does not repair its open segments. So after one lost disk and one stopped node, a promotion waited for that node.

## Not checked

Power cuts, full disks, partitions and long links between the clusters, f above 1, a switch with TLS, quotas on a standby, and kafkajs, Streams and Flink.
