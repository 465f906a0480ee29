# Suspicions about the Kafka listener and publishers' identities

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| A closed connection with `acks=0` is dropped after 30 s of waiting for its quota or for memory | Fixed | `KafkaQuotaTest`. `Framer.isWaiting` covers both waits |
| Many such connections are dropped for room | Fixed | `KafkaQuotaTest.soIsWhatACrowdLeavesAtOnce` |
| An `acks=0` batch of over 65,536 records vanishes | [Fixed](../bugs/kafka-acks-0-batch-of-many-records-vanishes.md) | `UnawaitedRecordsTest` |
| A listener's orderly stop reorders `acks=0` records of partitions that stay | Not seen since [`HangUps`](../bugs/fixes-acks-0-hang-up-reorders-records.md) | The stop makes other listeners refuse a batch and hang up. With librdkafka 1 of 4 runs showed it before, and 0 of 7 now |
| One partition's lasting error starves the others of a fetch | [Fixed](../bugs/kafka-failing-partition-starves-others.md) | `KafkaTrimsTest` |
| A limited user's consumer of `__weft_log` passes a trim untold, if indexers differ on the log's start | Possible by the code, and closed | `WholeLog.places` asks again at the newest start. `KafkaTrimsTest.aLimitedConsumerOfTheWholeLogSkipsNothingDuringATrim` did not stage it, and passed before too |
| A floor or a retention overtakes a fetch from the archive untold | Already fixed | `ArchivedCountsTest.aFetchThatATrimOrAFloorOvertakesSkipsNothing` |
| Idle wide consumers starve others at the default wait | Already fixed | `FetchHandler.makeWay` looks every 50 ms, whatever the wait |
| Long polls keep their requests' memory, and so keep produce requests unread | Already fixed | A partition takes about 30 bytes of `kafka_requests`, and 1 KiB of the smaller `kafka_fetches`. So wide polls yield long before |
| Searches' marks outlive a recovery | Already fixed | The keys of `SearchCache` [name the history](../bugs/kafka-wide-time-search-never-ends.md) |
| Thousands of partitions that each pass every row of a block stall a thread | Not settled | Not measured |
| `KafkaBoundsTest` now and then reads too much | [Fixed](../bugs/kafka-trial-read-wastes-read-ahead.md) | One run read 27 MB before, and one 12 MB after. The failure itself was not repeated |
| Describing groups fills the coordinator, or a takeover is refused as a newcomer | Already fixed | `StoredKafkaGroupsTest.groupsWithoutMembersMakeRoom` |
| A group with a large roster seems empty after a failover, and can be reset | Already fixed, but not settled for a full bucket | `StoredKafkaGroupsTest`. If not even the members' ids fit, an empty roster is still stored |
| Offsets of partitions that are gone cannot be deleted, deleted ones keep their memory, and unheld groups are listed with no kind | Already fixed | `StoredKafkaGroupsTest`, `CommitOrder.onNewGeneration` and `GroupAdmin.asStored` |
| `DescribeGroups` reads 10,000 groups at once, and counts 2 MiB | Not settled | True by `GroupAdmin.each`. No harm was staged |
| One member's refused commit fails another's | [Fixed](../bugs/kafka-refused-commit-fails-others.md) | `MergedCommitsTest` |
| A tool's late reset of an empty group is not caught | [Fixed for Java's client](../bugs/kafka-late-reset-undoes-commits.md), and [for others that name themselves](../bugs/kafka-late-reset-by-librdkafka-undoes-commits.md) | `KafkaLateRequestsTest` |
| Retries of trimmed batches were never answered | Not seen in one run of librdkafka 2.13.2 | Its answers were dropped, a node was killed, and 15 stored batches were trimmed. With [the fix](../trimmed-retry-has-no-offset.md), each retry got its first offset, and none was stored again |
| Such a retry times out after trims past 8,000 other pairs | Not settled | The root keeps 65,536 notes. The outcome is then unknown, and never wrong |
| kafkajs stays at a hung listener | No fix found | It [asks nobody](../bugs/kafkajs/kafkajs-stays-at-hung-home.md) after a timeout, so no answer can move it. Six real producers had nothing acknowledged during a pause of 30 s, and lost nothing |
| kafkajs loses records if it runs through an upgrade from 0.2 | Not reproduced, and not ruled out | In one run with all nodes stopped, six producers lost none of 7,644 records |
| A standalone consumer's commit is refused once after its group is loaded anew | [Fixed](../bugs/kafka-sweep-refuses-standalone-commit.md) | `KafkaSweptGroupTest` |
| kafkajs's overtaken retry, and an equal new send, get an error | No fix found | They are the same bytes. An offset would lose the new send, and storing would repeat the retry |
| A batch that is sent again under a new epoch or to another partition is stored twice | No fix found | It is the same bytes as an application's new send of equal records, which must be stored |
| One of 127,633 sends under faults was stored twice, with no disconnect to explain it | The same case, by the client's record and its code | Java's idempotent producer had `delivery.timeout.ms=200`. The partition's previous batch ended with the listener's `REQUEST_TIMED_OUT` 100 ms after this one was sent, and 119 ms before this one failed too. When an answer ends a batch, as when a disconnect does, `Sender.failBatch` has the client raise its epoch and renumber the batches in flight. The checker excuses only the disconnect. The record has no epochs, so the new one was not seen |
| `tryPublish` can wait | [Fixed](../bugs/try-publish-waits-for-room.md) | `OutboxTest` |
| HTTP's publisher also ends when its identity expires | Already fixed | `Publishing` replaces one that has ended for any cause |
| Opens that a router repeats, renewals whose answer is lost, and moves of a shard cost places or end publishers | Already fixed | `IdentityLeasesTest`. The lease is stored in the bucket, so any owner has it |
