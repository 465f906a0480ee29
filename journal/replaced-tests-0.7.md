# Which tests were replaced in 0.7, and why?

## Kafka's transactions at rebalances and deletions

These asserted [the aborts that lost data](bugs/report-spring-skips-input-at-rebalance.md). Nobody else has checked their replacements yet.

| Test | Now |
| --- | --- |
| `LateTransactionRequestsTest.theSuccessorOfAFrozenMemberIsAssignedOnlyOnceItsTransactionCanNoLongerCommit` and `aCommitThatComesInTimeIsSeenByTheSuccessor` | `TransactionsInRebalanceTest`. The successor waits for the commit or the timeout, at its assignment or at its offsets |
| `TransactionalProducersTest.deletingAGroupAbortsATransactionThatHasOffsetsThere` | `AbortedProducersTest.aGroupsDeletionWaitsForATransactionThatHasOffsetsThere` |
| `KafkaTransactors`, in the product simulation | It went on after any abort by the cluster, since all were told as fencings. It now knows the new code for them too, which seed 3 got for a held-up request |
| `CopierSimulation` | Its copiers abort and go on after an admin's abort, where they were fenced. Its checks, seeds and faults are the same |
# Tests that release 0.7 replaced

A fault test that fails is replaced only if the test itself is wrong, or a design decision has changed its promise. Someone who did not write the change checks that the new one is as strict.
These are all such changes since 0beb6ea7, apart from new arguments, new format numbers, added checks, and expected failures that now pass unchanged.

| Test | What was wrong, and what it asks now | Verdict |
| --- | --- | --- |
| `FailbackTest.anOldPrimaryThatWasNeverToldStopsOrderingAndFailsBackOnceTheNewOneHasNoOtherStandby` | It kept the old primary untold by [a bug](bugs/standby-stops-telling-old-primary.md). It now does so by a detach, and asserts the same | Not checked yet |
| The product simulation's `RootWatch` | It passed over a topic's record whose version the old primary had used too, and so missed the floor that [a promotion raises](bugs/standby-promotion-undeletes.md). Seeds 18, 20 and 64016 then took messages of 42 s, with a retention of 40 s, for needed. It now takes every higher floor, and checks it like any other | Not checked yet |
| `SwitchAndPromotionTest.aPrimaryWaitsAtTheCeilingUntilItsStandbyReturnsOrIsDetached` | It took the ceiling from where a promotion would go on, which is now [far higher](bugs/standby-promoted-unawares.md). It asks the same of the standby's end plus the window | Not checked yet |
| `ChangingFaultsTest.loweringDropsTheVotersThatAreDown` | It destroyed f voters 280 ms after the first start, while status still listed a third as absent, which is f+1. It now waits until the cluster is whole | Not checked yet |
| `ChangingFaultsTest.loweringKeepsTheCopyInTheSecondRack` | With ten brokers it destroyed a rack that no longer counts, and passed only if a block of the epoch log that was written after the lowering happened to have a copy in the other. It now asserts of each older segment that it has that copy, and in that one case spares the holders of later ones | Not checked yet |
| `ChangingFaultsTest` and `LateCopiesTest`, where they raise f beyond [the new limit](bugs/record-old-voter-after-raise-reuses-positions.md) | Their steps are the same, on a cluster that is let off the limit as 0.6's were | Not checked yet |

## Kafka's late requests

| Test | Now |
| --- | --- |
| `LateTransactionRequestsTest.aBatchThatWasGivenUpStaysOutOfTheNextTransaction` | Its second late batch came on a connection that was made after the abort, where [none can](kafka-late-requests.md). That connection is now made before. The assertions are the same |
| `SimProducer` | It leaves a connection that the listener has ended, as real clients do |
# Tests that 0.7 changed

Each encoded a bug, or an answer that a fix has changed.

## Kafka's offsets after a renumbering

[A loss that is not sure](renumbered-offsets.md#where-the-counts-are-gone) now gets `CORRUPT_MESSAGE`, for which no client resets.

| Test | Change | Why |
| --- | --- | --- |
| `OffsetsBelowTheDisksTest` with no count left, and `RenumberedOffsetsTest` after a recovery gives up records | That error, where records were accepted | They allowed an untold loss |
| `ReusedOffsetsTest.norDoesAConsumerThatHasNotCommitted` | That error, and all kept records after a seek. It was expected to fail | Records would hide its twin's loss |
| Six more of `RenumberedOffsetsTest`, and one of `ForcedTrimBeforeRecoveryTest` | That error, where "out of range" was required | A consumer that has lost nothing can hold the same number |
| Four cases of `CaughtUpOffsetsTest` | That error for a bare offset, where records were required. A commit or a running connection still goes on where it can | A consumer that has lost records meets the same state |
| `KafkaTrimsTest.afterAForcedTrimAndTheNextNoOffsetSkipsARecord` | A kept record's old offset is never out of range, and gets that error only if its number was used twice | It let any offset be out of range |
| The product simulation's `KafkaFollower` | Going on from below the earliest offset is no notice. "Out of range" needs a real loss, also after a renumbering. The new error is accepted only among renumbered records | It excused both faults |

## Kafka's topic settings

`KafkaAdminTest.aSettingThatWouldNotHoldIsRefused` had three values that are [accepted now](bugs/client-mirror-never-syncs-settings.md): `max.message.bytes=100000000`, `remote.storage.enable=true` and `message.timestamp.after.max.ms=1000`.
It has a malformed value of each in their place. `CopiedSettingsTest` shows what holds for the valid ones. Nobody else has checked that yet.

`KafkaTopicIdsTest.aDeletionGivesEitherANameOrAnId` now connects after its topic is created. On busy cores it failed once with a closed connection, which is what the guard against late deletions does after a second's silence. Its assertions are the same.
| `BehindTest.onlyMessagesOfTheSlotsThatAreBehindCount` | It needed the log's first message to lie outside the hung member's slots, which one seed in eight misses. It now picks the hung member so | Not checked yet |
| `ManyFiltersTest` | It compared what a reader had with what was acknowledged at that moment, though a reader can be first, and dropped messages beyond the last acknowledgement unchecked. It now compares all of them once every batch is acknowledged | Not checked yet |
## Kafka's held admin calls

| Test | Change | Why |
| --- | --- | --- |
| Two of `KafkaLateChangesTest` that need a deletion to pass at its first try | The listener learns of the topic before the connection opens, as in `KafkaTimelyChangesTest`. The assertions are the same | A creation that is learned within a silence now [refuses a client that retries](bugs/kafka-held-change-on-open-connection.md), also in the first second |

## Forced trims of kept topics

Two tests staged their loss by forcing a trim of messages that the object store had, which [loses nothing now](bugs/tools-forced-trim-empties-archived-topic.md). They take the store away instead, so offsets jump. Nobody else has checked that yet.

| Test | What it asserts now |
| --- | --- |
| `KafkaArchiveTest.aForcedTrimInTheStoreMovesTheEarliestOffsetAndBoundsLagAndLoss` | The same, with the offsets after the jump |
| `ArchivedCountsTest.aLossIsStillToldWhenTheFilesAroundItAreTidied` | The earliest offset after the jump, and for a lost offset `CORRUPT_MESSAGE`, which is the answer among renumbered records |

The product simulation's `RootWatch` took any gap in the whole log's files above the log's start for a fault. It now accepts one that the root has recorded, if an operator has forced a trim that far, and excuses only the messages in it. Before, a forced trim excused all that a topic's own files lacked. Seeds and workload are the same.
