# Which tests did release 0.7 replace?

A fault test that fails is replaced only if the test itself is wrong, or a fix has changed its promise. The new one must be as strict.
These are all changes to tests and their helpers since 0beb6ea7, apart from new arguments, new format numbers, longer pinned records, moved code, added checks, and expected failures that now pass unchanged.

The reasons are the authors'. The verdicts are those of second readers, models that wrote none of the changes. They read both versions of each, and ran none.
They called fourteen weaker. Five of those are **mended** since, and the mends have had no second reader.
Nine are still **weaker**, and each says what would mend it or what the system misses. Four of them are in the tests of [the background budget](#one-controller-for-work-that-can-wait).

## Kafka's transactions

The first two rows asserted [the aborts that lost data](bugs/report-spring-skips-input-at-rebalance.md), and the next two expected every abort as a fencing.

| Test | What changed, and why | Verdict |
| --- | --- | --- |
| `LateTransactionRequestsTest.theSuccessorOfAFrozenMemberIsAssignedOnlyOnceItsTransactionCanNoLongerCommit` and `aCommitThatComesInTimeIsSeenByTheSuccessor` | Replaced by `TransactionsInRebalanceTest`. The successor waits for the commit or the timeout, at its assignment or at its offsets | The promise changed, and for consumers the new tests are stricter. **Weaker** for other groups: the old ones had the protocol type `test`. `HandOver` finds no partitions in such a group's assignments, so its successor is no longer held, and no test says so. To mend it, hold all its members while it has held offsets, or state the limit and test that |
| `TransactionalProducersTest.deletingAGroupAbortsATransactionThatHasOffsetsThere` | Replaced by `AbortedProducersTest.aGroupsDeletionWaitsForATransactionThatHasOffsetsThere` | The promise changed. As strict, and it also asks that no offset outlives the deletion |
| `KafkaTransactors`, in the product simulation | It went on after any abort by the cluster, since all were told as fencings. It now knows the new code for them too, which seed 3 got for a held-up request | As strict. Neither version asks whether an abort had a cause |
| `CopierSimulation` | Its copiers abort and go on after an admin's abort, where they were fenced. Its checks, seeds and faults are the same | As strict. A refused commit must now also be absent from the log |
| `LateTransactionRequestsTest.aBatchThatWasGivenUpStaysOutOfTheNextTransaction` | Its second late batch came on a connection that was made after the abort, where [none can](kafka-late-requests.md). That connection is now made before. The assertions are the same | The old one was wrong. As strict |
| `SimProducer` | It leaves a connection that the listener has ended, as real clients do | As strict. What it sent there before still arrives |

## Kafka's offsets after a renumbering

[A loss that is not sure](renumbered-offsets.md#where-the-counts-are-gone) now gets `CORRUPT_MESSAGE`, for which no client resets.

| Test | What changed, and why | Verdict |
| --- | --- | --- |
| `OffsetsBelowTheDisksTest` with no count left, and `RenumberedOffsetsTest` after a recovery gives up records | That error, where records were accepted. They allowed an untold loss. The expected failure `itIsToldEvenIfNoCountIsLeft` is merged into the first | The old ones were wrong. Stricter |
| `ReusedOffsetsTest.norDoesAConsumerThatHasNotCommitted` | That error, and all kept records after a seek. It asked for records, and was expected to fail. Records would hide its twin's loss | The old one could not be met. The new one is exact, and passes |
| Six more of `RenumberedOffsetsTest`, and `ForcedTrimBeforeRecoveryTest.aConsumerIsStillToldOfWhatTheTrimTook` | That error, where "out of range" was required. A consumer that has lost nothing can hold the same number | The promise changed. As strict: each allows one answer, and the sure losses beside them must still be out of range |
| Four cases of `CaughtUpOffsetsTest` | That error for a bare offset, where records were required. A commit or a running connection still goes on where it can. A consumer that has lost records meets the same state | The promise is narrower, by design: a consumer that has lost nothing is stopped in these four. The tests are as strict, and also ask what it gets after a seek |
| `KafkaTrimsTest.afterAForcedTrimAndTheNextNoOffsetSkipsARecord` | A kept record's old offset is never out of range, and gets that error only if its number was used twice. It let any offset be out of range | Stricter |
| `KafkaFollower`, in the product simulation | Going on from below the earliest offset is no notice. "Out of range" needs a real loss, also after a renumbering. The new error is accepted only among renumbered records. It excused both faults | Stricter. The error is accepted just where the silent skip was. It needs no loss, so a needless stop there goes unseen |
| `KafkaFollower`'s commits | They get [the stamp](bugs/reused-offset-resets-commit.md) that a listener gives. Without it, a position passed for an offset from before the renumbering. In seed 64016 on ee296334, a commit of 602 came back as 925, past a forced trim's loss. With only the stamp added, it comes back as 602, and the consumer is stopped at the loss. Checks, seeds and faults are the same, but the stamp's question to the root shifts each run's timing. So seed 5 no longer met [a bug](bugs/product-running-consumer-passes-forced-trim.md) that now has a test of its own | The simulation was wrong: a real listener stamps those commits. No check is lost |
| `ForgottenTransactionsTest` | It asks a listener for the commit, as consumers do, where it read the stored number. That is now [a lower bound with a mark](bugs/fixes-keep-recovery-sends-idle-kafka-group-out-of-range.md). The expected offsets are the same | The old one read a number that is no longer the answer. As strict. `aCommitNeverGoesBackBelowTheEarliestOffset`, which was expected to fail, is stricter: it also has an idle group, and asks for the records and the lag |
| Tests that expected the first position after a restore or a recovery of voters, in `AdoptionTest`, `ArchiveRecoveryTest`, `BackupTest`, `CaughtUpOffsetsTest`, `RecoveryCommandsTest`, `HistoryTest`, `KafkaRollbackTest`, `LossRecoveryTest`, `RecoveredIndexTest`, `RollbackTest`, `StaleRootTest`, `StoredCluster`, `TwoTimelinesTest` and `VoterChangesTest` | The log now goes on [after a hole](bugs/bare-kafka-offset-reads-another-history.md). They expect the same numbers less that hole, which they take from the status | The promise changed. As strict, but for the next row: a lost or an extra message still shifts the number. They would pass with no hole too, and take a position inside it for its first. `NoOffsetTwiceTest` requires the hole |
| `RecoveredIndexTest`, after a restore | It required the index's whole answer from before the backup. It now expects the numbering and the end's place at the hole's end | The promise changed. The answer's `through` was no longer checked. **Mended**: it must be the hole's end |
| `Backups` and `Ledger`, in the product simulation | After a restore, the positions from the backup's end to the status's are a hole, and the holes above that backup are forgotten. Checks, seeds and faults are the same | As strict. The hole begins where the backup says that it ends, so it cannot excuse a message of the backup |
| The audit's readers after a recovery or a restore | They must get the same messages. The end of those is now the status's start plus its `messages`, since its `end` lies beyond the hole | The old one asked for the lost history's messages in the hole. As strict: both took the end from the status, too low an end fails, since the reader then gets more than is due, and a backup must still reach all that was confirmed. The sum is right only while no earlier hole lies above the start |
| `RecordDeletionTest.emptyingACompactedTopicDoesNotWaitForItsLag`, an expected failure | It now passes. It reads at once, where it waited 45 s, and also has an empty partition and a call for each | Stricter. Its call now has a timeout of 30 s, where it had none, so the wait lies before the answer |
| `RecoveryCommandsTest.withEveryDiskLostThePlanNamesTheLossAndATrimOfAllGoesOn` | A plan no longer states the log's length, which counted holes. The test checks the two positions from which it followed | As strict: the count that is given up and its positions are the same |

## Forced trims of kept topics

Two tests staged their loss by forcing a trim of messages that the object store had, which [loses nothing now](bugs/tools-forced-trim-empties-archived-topic.md). They take the store away instead, so offsets jump.

| Test | What changed, and why | Verdict |
| --- | --- | --- |
| `KafkaArchiveTest.aForcedTrimInTheStoreMovesTheEarliestOffsetAndBoundsLagAndLoss` | It asserts the same, with the offsets after the jump | The old one staged a bug. As strict, and `ForcedTrimOfKeptTopicsTest` has the old steps |
| `ArchivedCountsTest.aLossIsStillToldWhenTheFilesAroundItAreTidied`, once `aLossStaysOutOfRange…` | It asserts the earliest offset after the jump, and for a lost offset `CORRUPT_MESSAGE`, which is the answer among renumbered records | The old one staged a bug. **Weaker**: it showed that tidying keeps a sure loss sure, and now takes the answer for a doubtful one. The mend is to fetch before the tidying too, and require the same answer after it. **The system does not meet that**: offset 15 is out of range after the first round, and gets `CORRUPT_MESSAGE` after nine more and the compaction |
| `RootWatch` and `RemovalCheck`, in the product simulation | They took any gap in the whole log's files above the log's start for a fault. They now accept one that the root has recorded, if an operator has forced a trim that far. The aim is to excuse only the messages in it, where a forced trim excused all that a topic's own files lacked. Seeds and workload are the same | The gap is a new promise. **Weaker**: `RemovalCheck.onTrim` still has the old excuse, so the new one only adds to it, and the simulation would miss that bug's return. Nor need a gap lie above what the bucket had. To mend it, drop the old excuse where there is a bucket, and require a gap to begin at or above the files' end |

## Kafka's admin calls, settings and compaction

| Test | What changed, and why | Verdict |
| --- | --- | --- |
| `KafkaAdminTest.aSettingThatWouldNotHoldIsRefused` | It had three values that are [accepted now](bugs/client-mirror-never-syncs-settings.md): `max.message.bytes=100000000`, `remote.storage.enable=true` and `message.timestamp.after.max.ms=1000`. It has a malformed value of each in their place. `CopiedSettingsTest` shows what holds for the valid ones | The promise changed. As strict |
| `LateCopiesTest`'s list of requests without a case | It has the new `WithholdTopics`, since that changes no topic | **Weaker**: the request has no guard. A late copy withholds a name again after its topic was created and deleted, so its first use no longer creates it. No message is lost. To mend it, give the request a guard and a case |
| `KafkaTopicIdsTest.aDeletionGivesEitherANameOrAnId` | It connects after its topic is created. On busy cores it failed once with a closed connection, which is what the guard against late deletions does after a second's silence. Its assertions are the same | The old one had a race that is not its subject. As strict |
| `KafkaLateChangesTest.aDeletionIsMadeOnlyIfTheEndOfItsConnectionDoesNotFollow` and `javasTimelyChangeAfterASilenceNeedsNoRetry` | They need a deletion to pass at its first try. The listener learns of the topic before the connection opens, as in `KafkaTimelyChangesTest`. A creation that is learned within a silence now [refuses a client that retries](bugs/kafka-held-change-on-open-connection.md), also in the first second. The assertions are the same | The promise changed. As strict |
| `Compaction`, in the product simulation | A key that added partitions had moved could lose its last record in the earlier partition. That was a bug, and each partition must now keep its own. The mutation `moved-keys.patch` has lost the half that changed that code | The old one excused a bug. Stricter |
| `weft-kafka/interop/differences.txt` | A deleted topic's commits are no longer listed, as on Kafka, so that known difference is gone | Stricter |

## Standbys and changes of f

| Test | What changed, and why | Verdict |
| --- | --- | --- |
| `FailbackTest.anOldPrimaryThatWasNeverToldStopsOrderingAndFailsBackOnceTheNewOneHasNoOtherStandby` | It kept the old primary untold by [a bug](bugs/standby-stops-telling-old-primary.md). It now does so by a detach, and asserts the same | The old one staged a bug. As strict, and `GuardedTakeoverTest` has the case without a detach |
| `SwitchAndPromotionTest.aPrimaryWaitsAtTheCeilingUntilItsStandbyReturnsOrIsDetached` | It took the ceiling from where a promotion would go on, which is now [far higher](bugs/standby-promoted-unawares.md). It asks the same of the standby's end plus the window | The promise changed. As strict |
| `RootWatch`, in the product simulation | It passed over a topic's record whose version the old primary had used too, and so missed the floor that [a promotion raises](bugs/standby-promotion-undeletes.md). Seeds 18, 20 and 64016 then took messages of 42 s, with a retention of 40 s, for needed. It now takes every higher floor, and checks it like any other | The old one was wrong. As strict: what such a floor hides must still be due |
| `StandbyRoomTest.itKeepsTheOnlyCopiesThatItHasOfATopicWhichOutlivesTheLogAndBothSidesSaySo`, itself new in 0.7 | Its disks have 160 MiB, where they had 200. It shares its steps with a new expected failure. No reason is recorded | As strict: the assertions are the same, and less room presses harder to drop those copies. Nothing shows that the old one was wrong, or what happens now with 200 MiB |
| `spec/standby.pml` | A hand-over sets the ceiling anew, and a smaller window can lower it | As strict. The invariants are the same |
| `ChangingFaultsTest.loweringDropsTheVotersThatAreDown` | It destroyed f voters 280 ms after the first start, while status still listed a third as absent, which is f+1. It now waits until the cluster is whole | The old one went beyond f. As strict |
| `ChangingFaultsTest.loweringKeepsTheCopyInTheSecondRack` | With ten brokers it destroyed a rack that no longer counts. It passed only if a block of the epoch log that was written after the lowering happened to have a copy in the other. It now asserts of each older segment that it has that copy, and in that one case spares the holders of later ones | The old one asked for more than is promised, and with five brokers the new one is stricter. With ten it could spare every broker. **Mended** as the second reader asked: some older segment must be left with only its copy in the small rack |
| `ChangingFaultsTest` and `LateCopiesTest`, where they raise f beyond [the new limit](bugs/record-old-voter-after-raise-reuses-positions.md) | Their steps are the same, on a cluster that is let off the limit as 0.6's were | As strict. New cases have the refusal, and a raise from 2 to 4 under the limit |

## Readers and clients

| Test | What changed, and why | Verdict |
| --- | --- | --- |
| `BehindTest.onlyMessagesOfTheSlotsThatAreBehindCount` | It needed the log's first message to lie outside the hung member's slots, which one seed in eight misses. It now picks the hung member so | The old one relied on chance. As strict |
| `ConditionsTest.aNewOwnerLoadsItsKeysOnceItIsAskedForAnOldOne` and `OldConditionsTest.aNewOwnerLoadsTheKeysAboveHiddenMessages` | They count answers 2 s after a restart, and took the owner to stay. But the leader gathers the shards after 2 s of calm, and a trace showed those next owners loading their keys in the counted calls. The tests had passed while a restart counted as two failovers, which put that off. They now wait for the gathering before their first call. The 2 s, the calls and the exact count are the same | As strict. They now begin a little later |
| `ManyFiltersTest` | It compared what a reader had with what was acknowledged at that moment, though a reader can be first, and dropped messages beyond the last acknowledgement unchecked. It now compares all of them once every batch is acknowledged | The old one was wrong. Stricter |
| The tests in Python and Node.js that publishers and members keep to their history | Their mock's error has a real node's headers, since a proxy's error had passed for Weft's. The assertions are the same | As strict. `GoingOnTest` checks that a node marks its errors |

## The product simulation's readers in transactions

`WeftFollower` asked whether its reader had caught up while that reader's commit was undecided. `commitAsync` has always forbidden that, and the reader [now throws](bugs/txn-finished-after-async-abort.md), as in seeds 12 and 16.
It now counts as not caught up until the commit has ended. It sends and checks the same as before. A second reader found that no check is lost.

## Stale values

These asserted that a new reader gets a key's older value with no error, which is [the bug](stale-values.md).

| Test | What changed, and why | Verdict |
| --- | --- | --- |
| `DroppedSuccessorsTest.whatRelease05HasDroppedIsFoundInTheLog` and `onceTheLogIsTrimmedNothingSaysWhichKeyWasHidden` | Where the log has trimmed the hidden message, a reader from the start must be told. The same messages as before are then asked of a reader that accepts that | The old ones asserted the bug. Stricter. The second now also requires the notice in the run where the key is live, which is the price of telling |
| `ClusterContents`, for `StoredArchiveTest` | In the stored clusters that had a forced trim, its readers accept this one notice. They must then get the same messages as before | The old one could not pass with the notice. **Weaker**, slightly: the messages are the same, but every reader of those clusters may get the notice, any number of times, and none must. So a needless one goes unseen. To mend it, require it once of the readers of the compacted topics that lost messages, and of no other |
| `DroppedSuccessorsTest.theOlderValueGoesEvenThen`, which was expected to fail | Replaced by `aNewReaderIsToldThen`. It asked for an empty topic, which the test beside it shows to be impossible | The old one could not be met without losing a live key. The promise is narrower: the older value stays, and the reader is told. The new one is exact |

In both clients' tests, the scripted nodes of "messages of lost keys are not handed out" and "a read to the end asks for more than a page" now send `Weft-History`, as real ones do. Their assertions are the same. They are as strict.

## A standby that copies without waves

| Test | What changed, and why | Verdict |
| --- | --- | --- |
| `StandbyCopiesTest.damage` | It flipped byte 44 of each copy's file. A standby's first commit is now large enough for the store to keep it in its log, so three files began with a hole, and the flip damaged nothing. It flips that byte, or the first that the file holds if that lies further on | The old one was wrong. As strict: every file must still be found damaged and made again in 25 s |
| `FollowingTest.anAbsentStandbyHoldsNothingBackOnThePrimary` | It read from the log's start just as the primary's retention trimmed once more, about 10 s after the last publish, and got `TrimmedException`. At the same moment as before it checks the standby's start, and now also its end. It compares the two logs 10 s later | The old one had a race. The new one gave the standby 10 s more to match the primary. **Mended**: it also compares the last MiB, which the trim spares, at the old moment. What that trim takes is still not compared |

## One controller for work that can wait

| Test | What changed, and why | Verdict |
| --- | --- | --- |
| `CatchUpQueueTest.aLongFetchHasItsTurnAmongManyShortOnes` | It relied on one turn for each session, whatever its size. Sessions with long and short fetches must now get equal bytes, and all must be charged | The promise changed, and the new one is stricter on shares and on the total. **Weaker** on waiting: a fetch of 256 KiB that joined 50 busy sessions had to be served in 6 s. Now one of 128 KiB begins together with ten. **The system does not meet the old bound**: in the old test, that fetch is served after 26.9 s |
| Its two tests of `isBehind` | They fixed guesses from a segment's age, which let old bytes of open segments pass. Removed with that code. Every unmarked fetch of a client from 0.6 on is held, and `LateReadersTest` has the readers at the tail | The promise changed. **Weaker** for clients of 0.5, which mark nothing: their fetches still go by the segment's age, and these were the tests of that case. To mend it, test that such a client passes at the tail and is held when it is late |
| `BackgroundBudgetTest`: repair's and readers' noise | They are one test, with the same noise and times | Stricter: readers must get 12 MB/s, where it was 8, and repair must yield too |
| Its `noiseIsForgottenAlsoWhileReadersRunAtSpeed` | It allows 12 s to forget noise, where it allowed 8. Work runs freely meanwhile, where it was held to a harmless 40 MB/s | Nothing shows that the old limit was wrong. It guards [a fixed bug](bugs/high-peak-never-forgotten.md). **Mended**: `noiseIsForgottenWithinEightSecondsOfHarmlessWork` has the old steps and bounds. Where work runs freely, the system does not forget within 8 s: it then takes 784 MB/s, where 60 are allowed. That case keeps its 12 s |
| Its `aSingleStallIsNoNoiseAndNoiseIsForgotten` | Removed with `UsualPeak` | No test asked that one stall leaves the usual delay as it was. **Mended**: `aSingleStallIsNoNoise` stalls once, and work must yield within the same bounds as without a stall |
| Its `itKeepsItsFloorWhileTheDelayKeepsRising` | The delay now jumps to ten times the usual and rises from there, where it rose from the usual. It has three kinds of work, where it had repair, and the same bounds. No reason is recorded | Nothing shows that the old one was wrong. A jump is easier to notice than a gradual rise. **Mended**: `itKeepsItsFloorWhileTheDelayRisesFromTheUsual` has the old rise and bounds, for all three kinds |
| Its `repairLeavesFullLinksToPublishersButOnlyForTenSeconds` | The patience is gone. Saturated publishers leave repair a ninth of what is appended, from the start | The promise changed, and the new one is tested as closely. Repair had to pass 12 MB/s in the end, however little was appended. It may now stay at its floor for as long as publishers are saturated |
| Its `readersGainOnABrokerThatPublishesMostOfWhatItStores` | That floor and the broker's own copies could exceed its link. Readers get 1.5 times the node's part of the log, and are to turn to other replicas for the rest | The promise is narrower. **Weaker**: of 100 MB/s stored and 80 published, readers had to get 100. Now 45 to 55 is required, and no bytes count as published. Nothing here tests the turn to other replicas, and [the design's notes](one-background-budget.md) say that readers keep trying the writer. To mend it, show on a cluster that a late reader gains while one broker takes most publishes |
| Its three tests of lulls | Lulls are no longer a state. A log that grows elsewhere still sets a limit, which ends after a second of quiet, where it was 200 ms. Rare appends are in the test of a light publisher | For lulls the promise changed. **Weaker** for rare appends: the old one required that readers stay paced between them. The new one has only a least rate, so work with no limit would pass. The mend is to bound the appends' p99 there. **The system does not keep it within twice the usual 9.5 ms**, the bound of other tests here. In the first 12 s of catching up it is 52 ms with an append every 100 ms on 125 MB/s, and 124 ms with one every 300 ms on 1,250 MB/s |
| `BackgroundWorkTest` | Its p99 comes from `Scene`, which clears the samples as it takes it | As strict. They were cleared at that point before |
| `LateReadersTest.membersThatShareTheKeysAreChargedOnlyForTheirShares` | Its rising delay goes into the disk's stage, beside the real syncs, since a test can no longer add a signal | The same load and limit. As strict, if that still holds the budget at its floor, which neither version asserts |
| `UnevenLinksTest`, itself new in 0.7 | To see that the fault had struck, it looked only at the end of the second second. Readers that had recovered by then failed it. It wants the same lag after the first second or the second | The old one failed a quick recovery. Its limits are as strict. Its case with seed 12 misses them, and is [expected to fail](bugs/members-settle-slowly-across-zones.md) |

## Bugs that no test shows now

These two tests have their old seeds and limits, so they are as strict. Each failed, was marked as expected to fail, and lost the mark when a shift in timing made it pass.
Neither bug is fixed, and a pass says nothing about them. Each needs an expected failure over several seeds.

| Test | Open bug |
| --- | --- |
| `SpreadReadersTest.noBrokerSendsMuchMoreThanItsShareToSixReaders` | [Direct readers lag on busy links](bugs/direct-readers-lag-on-busy-links.md) |
| `CrowdedReadersTest.andForReadersWithLimitedRights` | [Readers with limited rights download twice](bugs/limited-readers-download-twice-from-thin-nodes.md) |

## Smaller changes

| Test | What changed | Verdict |
| --- | --- | --- |
| `StreamHistoryTest.aRecoveryEndsItThoughItsNodeKeepsRunning`, which was expected to fail | It also has heartbeats and a group, and so counts lines with a value, where it counted those with a position | Stricter |
| `TrimOfFullDisksTest.oneKeptMessageDoesNotBlockItWhenTheReserveIsGone` | It has the same steps, is still expected to fail, and also reads the kept message | Stricter |
| `PoisonMessageTest.aRunningMemberForgetsASkipWhenItsGroupDoes` | It seeks at once, as well as after 400 ms | Stricter |
| `LateCopiesTest`'s list of requests without a case | It has the new `AskOutcome` | As strict: that is a question |
| `StoreRig.counter` | It leaves out nodes that are not running | As strict for the tests that require a count of zero, whose nodes all run |
| `ForeignFolderTest.anUpgradedClusterTellsUnmarkedSegmentsByTheirRecords` | It wanted no new file on the refused node. But its root's folder is empty, and the leader may admit it before it joins and checks its segments. A shift in timing showed that | It allows a new log of the root, and also wants the copies' bytes unchanged |
