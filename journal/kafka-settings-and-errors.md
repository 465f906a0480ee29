# What should Kafka's clients be told?

## 146. Kafka's topic settings, and groups that looked empty

### Settings

`max.message.bytes=1000` stored 500,000 bytes, and `min.insync.replicas=5` passed at f = 1, because a pattern of "harmless" keys
let them through. The same pattern passed `compression.type=zstd`, `unclean.leader.election.enable=true` and `segment.colour`.
Each key now has a rule. The limit on size is kept in the note beside the number of partitions, which 2a076a4 ignores.

The replication factor was the hard one. Refusing more than f+1 is the literal reading, and would refuse the usual 3 on the usual
three nodes. But Kafka's promise for an acknowledged record is `min.insync.replicas`, and it takes 2f+1 replicas to keep that
promise and carry on through f failures. So up to 2f+1 is accepted.

Listing or describing topics stored the default number of partitions. Now they only show it. A client that saw the default and
then meets another number is where it would be after Kafka had added partitions.

### Members and lag

The roster was opaque to the client, and is left out when it is large. Parsing it there would have tied the client to Kafka's
assignment format. So the coordinator stores a short list of owners beside it, tagged with the generation, which makes a list
that an older listener failed to update invalid.

Once members were shown, a second fault appeared: members that die with their coordinator stayed until the hourly sweep, since a
group was loaded only on request. `Takeovers` now loads such groups when the listeners change.

## 147. What Kafka's clients do with our errors

The trials ran librdkafka 2.14.1 through confluent-kafka, on three nodes of one busy machine, once each. "Before" is 2a076a4.

### A listener that is cut off

It kept naming itself leader and answered `REQUEST_TIMED_OUT`, after which no client asks for metadata.

| Option | Why not |
| --- | --- |
| Answer `NOT_LEADER_OR_FOLLOWER` | The client asks for metadata, quite likely on the same connection, and hears the same |
| Leave itself out of its metadata | It must guess the others' view. If it guesses wrongly, clients that ask it go astray for good |
| Close all connections, and new ones | Chosen. To every client that is a broker that is down |

The first two were judged on paper. The signal is the poll of the log's end that [fencing](kafka-producers.md#145-fencing-kafka-producers-that-have-no-id)
needs anyway. The list of listeners will not do, since a node answers that from its cache. A whole cluster's outage looks the
same, so it too closes connections after 5 s, and librdkafka then takes up to its 10 s of back-off to return.

| One node's links to the others dropped for 45 s | Before | After |
| --- | --- | --- |
| Longest wait of a record, with a timeout of 30 s | 30.6 s, and it failed | 5.3 s |

### The codes

We read librdkafka's handlers, the Java consumer's, kafkajs 2.2.4's and kafka-go's reader and group loop.

| Request | Was | What clients did | Now |
| --- | --- | --- | --- |
| OffsetFetch | `COORDINATOR_NOT_AVAILABLE` | librdkafka looks for the coordinator and never asks again. Older Java consumers throw | `COORDINATOR_LOAD_IN_PROGRESS` |
| Its partitions | The same | librdkafka does not retry once the assignment has changed, and queues again only unstable partitions | `UNSTABLE_OFFSET_COMMIT` |
| ListGroups, and a commit whose topic could not be looked up | `REQUEST_TIMED_OUT` | Kafka itself answers a group that is not ready with the other code | `COORDINATOR_LOAD_IN_PROGRESS` |
| FindCoordinator for a transaction | `UNSUPPORTED_VERSION` | librdkafka retried until its timeout | For it alone `TRANSACTIONAL_ID_AUTHORIZATION_FAILED`: fatal in 0.1 s, with our message |
| ConsumerGroupHeartbeat | Not advertised | librdkafka marked the coordinator dead, over and over, and said nothing | Advertised, and `UNSUPPORTED_VERSION`: fatal in 0.1 s |

The rest stand. After an outage of 19 s, 4 of 12 consumers had not read again within 30 s before, and all 12 read within 11 s after.

### Codecs

Snappy and zstd load native code from the temporary folder at first use, and the `Error` passed every handler. The listener now
loads both when it starts. Snappy's copy is deleted at once, or every kill would leave one behind.

## Rare cases, as of 0.6

- A part of a compressed batch, `__weft_log` and messages from Weft's own clients come uncompressed.
- In a compacted partition that has lost records, the earliest offset may also pass some that compaction has dropped.
- Towards the 1 MiB of a bucket's groups, each partition's offset counts 24 bytes, its name and its metadata.
- `max.message.bytes` is not enforced for a topic that release 0.1 created.
- In Weft's client, a copy of a record that is published with its `routing()` and its `partition()` keeps both its slot and its partition. `KafkaPartitions.partitioning(view)`, modulo the number of partitions, is the partition of any message.
- A key of less than 2 MiB has the same slot in every partition. A message with a partition of its own is always stored with zstd.
- Before version 4 of `Produce`, a full cluster answers `NOT_LEADER_OR_FOLLOWER` in place of `KAFKA_STORAGE_ERROR`.
- Until an upgrade has ended and the older messages are counted, a listener finds a latest offset by reading the topic backwards, and a search by time reads it from its start.
  A fetch that stops short of the end then has the watermark -1, for "not known".
- A retry gets its first offset, though [kafkajs's may not](../docs/kafka-limits.md#kafkajs). If its batch has been trimmed, it can time out instead. That happens if its partition has moved many times since,
  or if trims have since passed the last batches of about 8,000 other pairs of a producer and a partition.
  A forced trim renumbers what it deletes, so the retry of such a batch gets a higher offset.
- A search by time is exact, and as a rule reads one batch. If a record that is gone was as late, it reads the partition from its start. The request waits for that,
  so give the call enough time, as with `kcat -m 120`. After 25 s the listener closes the connection, and the search goes on when the client asks again.
  If no timestamp is ever more than a minute ahead, `kafka.timestamp.lead=1m` makes it start a minute before the time. A search for the latest timestamp starts afresh.
- A listener reads each partition that is fetched from it once. It reads a whole topic if that has gained partitions, or if over 512 topics are fetched.
  If those are most of the log's bytes, or more than 1,024 topics, it reads the whole log. Consumers at about the same place share that read, and [4 to 32](../docs/memory.md) places are read at a time, each
  with up to 32 MiB of buffer. Fewer listeners therefore cost the brokers less.
