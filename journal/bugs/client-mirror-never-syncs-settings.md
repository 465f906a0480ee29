# MirrorMaker could never change a mirror's settings

**Fixed.** Found by an independent test of clients and connectors.

**How it showed.** A topic on Kafka 4.1 had its retention lifted. Each of MirrorMaker's syncs failed with a warning, and the mirror deleted 100 of 100 records that its source kept.

**Cause.** A sync is one change, which takes off every setting that has its default at the source. Weft refused to take off two keys that it did not know, and so the whole change.

**Fix.** Any key can be taken off, as in Kafka. Other needless refusals could stop a sync in the same way, and are gone too:

| Setting | Now |
| --- | --- |
| `max.message.bytes` above 8 MiB | Counts as 8 MiB. A larger batch fails by itself |
| `message.timestamp.before.max.ms` and `after.max.ms` | Kept to, for each record. Accepting them without that would promise what does not hold |
| `remote.*`, the throttled replicas | Accepted. They say where Kafka's files lie, and how fast they move |
| A ratio such as `1.0E-4`, which is how Kafka shows it; a `retention.bytes` below -1 | Accepted |

Spring's `KafkaAdmin` with `modifyTopicConfigs` throws if `DescribeConfigs` omits a key that it is to set, such as `segment.ms`, and then changes nothing. So every setting is shown, with Kafka's default. That was read in its source, and not run.
Connect fails its task at a refused topic, as its source shows, and Streams throws.

Still refused, with the rest of their change: `LogAppendTime`, a `min.insync.replicas` above f+1 and a `message.timestamp.difference.max.ms`, which MirrorMaker leaves out by default; an empty `cleanup.policy`; and a value for a key that Kafka 4.1 lacks too.
Making the rest of such a change would give an error for what has happened.

**Test.** `CopiedSettingsTest`.

**Cost.** Two look-ups for a batch and two comparisons for a record, not timed. A topic's description has 33 settings, where it had 12.
