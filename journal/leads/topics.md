# Leads about topics

Suspicions from independent tests of topics' settings, sizes and deletion, and what became of each.

## Deletion and the table

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| A batch that a shard holds does not bring its deleted topic back | Fixed | [Its file](../bugs/topics-held-batch-joins-recreated-topic.md) |
| A creation with fewer partitions overtakes a message on its way, which then lies in no partition | Already fixed | `EmptyTopicDeletionTest.aMessageOnItsWayWinsAgainstACreationWithFewerPartitions` |
| A late registration creates a deleted topic again | Already fixed | `EmptyTopicDeletionTest.aLateCopyOfARegistrationDoesNotCreateItAgain`. A client's own late request counts as a late message |
| A late deletion takes a topic that was created again | False | An admin's change has no effect after its answer. Before that, the root's own check spares any topic with a message |
| Deleting one named topic trusts a count from after a forced trim | Already fixed | It is the same call as `--empty`: `EmptyTopicDeletionTest.aForcedTrimDoesNotMakeAnArchivedTopicEmpty` |
| A change that is only validated, or refused, drops deleted records | Fixed | [Its file](../bugs/checked-change-drops-deleted-topics.md) |
| Kafka's deletion gives an unused topic a floor, so it counts against the limit | Already fixed | `TopicStore.isNeeded` goes by where the messages end, and no longer by the floor |
| An empty deleted topic is dropped while a message is on its way | Already fixed | Until it is settled its end is the largest long, so `TopicStore.isNeeded` keeps it |
| One needed record also blocks the limits of 20,000 deleted topics and 32 MiB, and `--empty` hides the refusal | Already fixed | All three limits go through `TableRoom`, and `TopicAdmin.deleteEmpty` throws the refusal |
| A forgotten conditional name cannot be conditional again | Already fixed | `ForgottenTopicsTest.aConditionalNameStaysConditional` |
| Weft's own `publishIf` also sees the keys of a topic that was deleted as empty | Already fixed | `EmptyTopicDeletionTest.theKeysOfAConditionalTopicAreFreeAfterwards` |
| A forgotten topic's group is told of a loss that it did not have | True, within the promise | It takes the table's limits, at which the counts are gone. Silence could hide a real loss |
| Weft's client can publish to `__weft_log` or `__consumer_offsets` | [Fixed](../bugs/old-client-publishes-reserved-names.md) | `ReservedNamesTest` |
| At `topics.max`, each refusal carries every name, and each lane keeps them | Fixed | [With the table's memory](../bugs/topics-table-runs-nodes-out-of-memory.md) |
| 200,000 partitions, many settings, or the earlier partitions of reused names run a small node out of memory | Not settled | Settings and spans count against the table's 32 MiB. Floors that rise later are counted but never refused. The index's counts at these limits were not measured |

## Settings

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| Kafka's `retention.bytes` also wipes a topic whose policy is `compact`, and so does `compact=true` with a stored size | Already fixed | `SettingRules` treats both retentions alike: `CleanupPolicyTest.repeatingOrRaisingASettingNeverKeepsLess` |
| A listener goes by a stale policy after a change through another node | Already fixed | The root applies the edit: `CleanupPolicyTest.aPolicyIsEditedAsItIsNow` |
| Weft's `retention.bytes=unlimited` ends a topic's keeping, also with `index.keys` | Already fixed | Both interfaces reach `SettingRules.apply`, whose mark also ends `followsLog` |
| Kept topics show the brokers' `retention.bytes` | Already fixed | `CleanupPolicyTest.theLogsLimitsAreShownOnlyForTopicsThatTheyBound` |
| Kafka is shown `index.keys` and `conditional`, cannot set them, and takes the first off with a replace | Already fixed | `CleanupPolicyTest.whatKafkaIsShownCanBeSetAgainAndLeavesWeftsOwnSettings` |
| The log's `retention.time` deletes a topic that has only a size, against the manual | The manual disagreed with itself | It is meant, as in Kafka, and `DescribeConfigs` shows it. Three lines now say the same. `InheritedRetentionTest` |

## Counts

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| One topic's unreadable file stops the sizes of all that are asked about with it | Fixed | [Its file](../bugs/damaged-file-stops-other-topics-sizes.md) |
| A gap from a forced trim or a dropped file gives wrong counts, and so too high a floor | Already fixed | `Merge.outputFor` joins no files across a gap, and a floor needs proof: `SizedTopicTest.aForcedTrimHidesNothingWithinTheLimit` |
| Members that share keys, and floors from a size, also miss a loss after partitions were added | Already fixed | All read `Topic.lowestFloor`, which no longer falls |
| A commit after a restore is checked against the count that gave a false truncation | Already fixed | `Offsets.commit` asks the same `offsetsAt`, which takes the upper bound |
| A group's `lost` rests on a compacted file's counts | Already fixed | `Bookmark.backlog` calls it exact only if no count is a bound |
| `DeleteRecords` takes its floor from those counts | Already fixed | `ArchivedCountsTest.recordsAreDeletedBelowAnOffsetThatCompactionHasDropped` |
| The audit's sized topic kept too little for yet another cause | Not seen again | `audit/features --seed 70134` passes in its cluster with f = 1, which had failed. That is one run on real processes, which a seed does not repeat exactly |
