# 300. Telling Kafka's consumers of a new history

**Problem.** A consumer with no group went on at its offset after a restore. In `KafkaHistoryTest.row21AConsumerWithNoGroup...` it had
read three records, the restored log got `a b c` from offset 1, and it was given only `c`.

**What the clients do**, from their sources (Java's `Metadata` and `SubscriptionState`, librdkafka's `rdkafka_topic.c`, `rdkafka_offset.c`
and `rdkafka_fetcher.c`):

| Means | Java | librdkafka | Use |
| --- | --- | --- | --- |
| Cluster id | Logs it | Not acted on | Changed too, but tells nobody enough |
| Topic id | Forgets the last epoch | Changes the number of partitions. No reset, by its own comment | Needed only so that a lower epoch or fewer partitions are taken |
| A higher leader epoch | Asks where the old one ended | The same | Chosen |
| A lower leader epoch | Ignores the metadata | The same | Must not happen, or must fail |

**Choices.**
- An epoch is the history's starting time in seconds, and at least one above its parent's. A count of recoveries would start again
  in a new cluster, where no client would look. A random number is lower half of the time, and is then ignored.
- The epoch does not change when a partition moves. Both clients take an equal epoch with a new leader, and listeners have no agreed count of moves.
- A batch carries the epoch in which it is fetched, not the one in which it was written. So the log stores nothing, and an epoch's
  end is just the length of the prefix that its history shares with this one.
- A foreign epoch ends at 0. Kafka's "undefined" applies the reset policy, and the default, `latest`, would skip the new cluster's records.
- A client that is ahead gets `UNKNOWN_LEADER_EPOCH`, which both retry for ever without a word. After 3 s it gets an error that they report.
- A commit is checked against its epoch too. Otherwise a consumer that commits without joining would hand its stale offset to the group.

**Result.** The test passes for a restore and for a new cluster, and `weft-kafka/interop/run history` does with librdkafka 2.13.2.

**What it cannot do.** A bare offset looks the same in every history. Only offsets that are never given out twice would cover clients
without epochs. A restore could skip positions, but a new cluster cannot know that it replaces one, and an offset is promised to be the position.

**Found on the way.** After a recovery of segments, a listener's cache still served the records that were given up. Blocks now belong to an epoch.
