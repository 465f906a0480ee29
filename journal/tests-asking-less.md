# Some tests were changed or left out after they failed

**Found by** a reading of the journal and the history.

**How it showed.** A test that no subscriber moves when all relays are a little starved failed, and was left out ([293](reading-the-log.md#293-a-lost-wake-up-and-a-starved-repair)). Written anew, it had needless moves in up to half of the runs in which the servers stop often and out of step. Other tests were made to ask less.

**Cause.** A subscriber left a server that alone seemed slow, and five quick echoes of the others were enough for that. When all stop now and then, that happens by chance.

**Fix.** While its server may be slow, a subscriber asks three others at each probe, and decides only after 30 of their echoes. It also remembers each server's worst echo for 10 s, and stays if two others have been nearly as late.

A client also gives a broker that was just added an even share of a light load for 10 s. Before, it got 138 of 3,000 batches, where the original test asked for over 200.

| Test or rule | Now |
| --- | --- |
| `aNewBrokerIsUsedAtOnce` | Restored as it was, with today's client. The case with a client of 0.1 stays too |
| `ScaleTest` | One second of one seed passed or failed by chance. The same bound now also holds for the busiest of 15 single seconds, so a burst shows |
| `LossRecoveryTest.whatIsStillInAJournalIsNotGivenUp` | It stopped at the first seed that staged its case. Now all 32 run and must keep the data |
| `FeedTest` | The cases on what a filtered reader gets run with the default settings again, as well as on relays. Those on stripes and on relays' own work stay on relays, since a reader with the defaults does not use them |
| `LaneSteeringTest` | The original slope is back, as a queue on a link, between 3 and 15 ms. The original lower bound of 5 ms belonged to a target of 6 ms. The target has since been lowered to 3 ms on purpose, and the lane holds 4.5 ms. A disk's own queue is allowed 65 ms on purpose |
| The audit's `group-skip` | The first rule was wrong: it wanted a new group to get messages that were trimmed before the group existed. `test_checker.py` plants real skips that the present one finds |
| The audit's `outcome-order` | The first rule was wrong for Kafka's producer, which runs callbacks as its connections answer. Only its successes may overtake one another, and their offsets must still be in order |
| The audit's `admin trim` | The first rule was wrong: the manual says that a trim is refused until the log has been read. Only that refusal is repeated, for a limited time. The audit had stopped recognising it when its words changed, and now knows both wordings |

[The manual](../docs/testing.md#where-a-test-asks-for-less-than-the-aim) lists the tests that still ask less than their aim. Each miss costs only time.

**Later changes to tests**, as checked by an independent review. "Tried" means that the earlier form was run on the present code.

| Test | Verdict |
| --- | --- |
| `Site.assertRefused` | Asked less: a refused voter was allowed to copy a log. Restored |
| `LossRecoveryTest` | Asks less: it first wanted the plan for a lone sequencer to list no group. Tried, and one seed of four fails. The plan lists all that it knows in a bucket that is set back or emptied, so it says that a group "goes back" to where it already is. The test now allows only such groups, and none may lose a commit |
| `UntoldLossTest` | **Asks less than release 0.2 promised.** A trim while all brokers are down went ahead, and is now refused, [so that its loss can be told](bugs/kafka/untold-trims-elsewhere.md). Its other changes are stricter |
| `SummaryTest` | Asks less, and no less than is promised. Tried, and it fails: what a trim keeps is now summarized within 10 s, not before it returns. What it takes must still be known at once |
| `KafkaBoundsTest`, `deleted` in the interop check | The earlier form required a loss to go untold. Now it must be told, so a consumer that lost a record and resets to `latest` passes the new topic's first. One that lost nothing must still skip nothing |
| `ChosenCommitTest` | "Nothing comes again" [was wrong](bugs/reading/trim-seek-skips-dropped-work.md). Its replacement says exactly what does |
| `ThinLinkTest` | Tried, and it fails with three resends. But its link passed 31 KB in no time and 1 MB in 10 s. The new one has the same rate for both, keeps the assertions and bounds the bytes |
| `KafkaJsTest`, earlier leaders | Tried, and it fails. It wrote one partition at three listeners at once, which the fence against late requests must refuse. The new form asks that any listener takes any partition |
| `KafkaJsTest` and `KafkaJsUpgradeTest`, retries | **Ask less than release 0.2 promised.** A retry gets an error in place of its first offset, and the earlier assertion is expected to fail. `KafkaJsPauseTest` was deleted, and is back with its demand that a retry after a pause is stored once. Meanwhile [a further try was stored twice](bugs/kafkajs/kafkajs-third-try-stored-twice.md) |
| `HiddenDamageTest`, `SimDisk.cutPowerInNextRewrite` | Stricter: all disks garble, and no copy may need repair. The cut now comes right after the rewrite, while the block is surely unsynced, and the test still waits for it |
| `RetentionPaceTest` | Stricter: it drops every node's reading, and still counts the leader's |
| `FormatsTest` | It had lost its check that earlier clients are refused, and has it again in a case of its own |
| `DiskErrorsTest` | As strict. It counts one node's finds until that has stopped. Tried, and it passes too |
| `KafkaForgettingTest`, `TransportTest` | The same assertions. Names now expire, since nobody may delete them, and the refused frame is surely unfinished |
| `ScaleTest`, `FeedTest`, `KafkaOutageTest`, `KafkaSecurityTest`, `test_checker.py`, `kafka_rules.py` | Stricter |
| `RestartRuleTest`, `ScriptedPeers`, `Sender`, `BatchOriginTest`, `NodeConnectionLimitTest`, `TooFewVotersTest`, `FailingVoterDiskTest`, `VoterSpreadTest`, `DrainBesideADeadDiskTest`, `GarbledBlockTest` | Helpers moved or signatures changed. The assertions are the same |

These were checked by a second independent review.

| Test | Verdict |
| --- | --- |
| `KafkaJsTest.aRepeatThatWasRefusedIsStoredIfTheProgramSendsItAgain` | It was wrong: the try after one refusal may be a retry, and [was stored twice](bugs/kafkajs/kafkajs-third-try-stored-twice.md). Its two successors in `KafkaJsPauseTest` are stricter on duplicates, and **ask less** of progress: two or more sends fail, not one. They also left out real processes and a client that never moved. `aRepeatThatWasRefusedIsStoredInTheEndIfTheProgramSendsItAgain` has those again |
| `KafkaJsTest.andSoIsATryThatFollowsThem` | Stricter: it is no longer expected to fail |
| `LaneSteeringTest` | The lower bound of 3 ms is below the original 5 ms, which the lane misses. It is as strict for the target, which went from 6 ms to 3 ms. The upper bound had not followed the target, and is now halved too, to 7.5 ms |
| `LossRecoveryTest.whatALoneSequencerRemembersIsKept` | Stricter than the form without an assertion on the plan's groups, and **asks less** than the first, which allowed none. Seed 1 lists one group, at a position past its last confirmed commit. Every group must still keep its commits |
| `SecurityTest` | As strict. One case has topics of its own, since another read them |
| `SimListener`, `Peer`, `KafkaJsTest.batchOf` | Helpers gained options, and do the same without them |

These were checked by a third.

| Test | Verdict |
| --- | --- |
| `ChosenCommitTest.aLateOneDoesNotPassWhatASeekLeftOutAndARewindBroughtBack` | Tried, and it fails. It asked for more than is promised, and release 0.2's code stores that position too. The commit passes only what the program's own seek went over, on keys held without a break, once that has been handed over again. `RewoundCommitTest` **asks less** only in that |
| `EmptyLogTest` | Tried, and it passes, but by chance: open segments alone may vary by more than its limit. Over 1.8 GB of commits the total levels off, less than 18 MiB higher. The new form allowed a larger single step, so the first limit is back for all but the open segments. Both forms fail without the fix |
| `TrimProgressTest.anAdminsTrimThatIsRepeatedGoesOnWithItsReading` | Tried, and it fails. It wanted a refusal while every broker counted as down, which is promised not to happen. The new form is refused six times, and fails if a repeated trim reads afresh. The case with the thin links now also wants the cluster healthy again, with the new start |
| `UntoldLossTest.aTrimOfAStoppedLogWaitsForItsBrokersAndIsTold` | It wanted the same refusal. The case that stays is what release 0.2 promised, and the loss must still be told exactly |
| `LargeBatchStepsTest` | It drove one class and was expected to fail. `LargeBatchesTest` has the same batches and times on a cluster, and fails without the fix |
| `AdminCommandsTest` | Tried, and it fails. It wanted a group named as losing messages whose topic has none. That group is back, and must not be named |
| `LostAnswersTest` | As strict. Tried, and one case fails, since the old filter no longer matches what a node sends to a shard. The assertions are the same |
| `KafkaJsUpgradeTest`, the home's close | Tried, and it fails for an idempotent producer, since it sent on a connection that the home had closed. The new form **asks less** of progress, by one try: see [the open bug](bugs/kafkajs/kafkajs-runs-out-of-retries-after-upgrade.md). The case without idempotence needed no change, and is restored. A retry that comes first after the close has a case again |
| `history` and `quiet` in the interop check | As strict, by reading. The conditions are the same, and a consumer that dies now fails the check at once |
| `spec/journal.pml` | As strict. It has the code's new order, commit before page cache. It holds, and all six removed guards are still found. It does not model garbled blocks |
| `KafkaBoundsTest`, `KafkaOutageTest`, `KafkaSecurityTest`, `KafkaEmptyBatchTest`, `KafkaMemoryTest.aTableThatIsFullOfLongNamesRefusesMoreForGood` | Stricter |
| `Line`, `LoneRoot` | `Line` gained options. `LoneRoot` now ignores queries that are registered, and has no limit on shards. No assertion rests on either |
| `HealthSummaryTest` | It failed without three of the eight conditions that were taken out in turn. Now it does without each. Nothing failed if the page's survey took no answer for good disks, or if `weft status` listed no failed disk in an upgrade: `SurveyTest` and `StatusInAnUpgradeTest` now do |
| `UpgradeStepsTest.whichDisksHaveFailedIsNotKnownUntilThen`, `VoterChangesTest.aColdStartThatWaitsForAVoterWithoutItsRoleNamesTheRole` | Each fails without its fix |

**Test.** `BusyServersTest`, and those in the table.

**Cost.** A subscriber leaves a slow server about half a second later, and up to 10 s later if two others have just been as slow. It sends up to two more echoes at each probe meanwhile.

## Release 0.4

An independent review read every test that changed or went since release 0.3. "Tried" again means that the earlier form was run on the present code.

**Four faults had been hidden by easier replacements.**

| Earlier test | What its replacement left out | What it showed | Now |
| --- | --- | --- | --- |
| `LargeBatchesTest.retentionGetsOnHoweverLongOneBatchTakes` | Fetches of 6 s. The slowest left took 300 ms | Retention never trimmed. An indexer gave up a read after 4 s, and began again from nothing | Its patience doubles, up to 64 s, and the trim comes within 20 s. The cost: a stretch that cannot be read holds up other replays for that long. `SlowTrimTest` |
| `DeferredTrimTest.theTrimOfAFullLogIsNotRefused` | Slow fetches beside full disks | The trim forced itself after 4 s, so offsets jumped and consumers that had lost nothing were reset | It waits while the disks take the index's counts. `TrimTest`, in which the command waits too |
| `DeletionFenceTest`, the retries | A deletion on an empty log. The new form first published a message | A retry was acknowledged in a partition that did not hold it | Fixed, and restored in `RecreatedTopicTest` |
| `RetentionPaceTest.aLoadThatOutrunsTheLeader` | Fetches of 1 s | Two of its three cases failed. Retention by time kept 70,000 messages | That [now keeps 3,000](one-trim.md#slow-fetches), and is restored in `SlowTrimTest`. So is the case with restarts, which [is expected to fail](bugs/retention-lags-through-constant-restarts.md) |

**These still ask less.**

| Test | Verdict |
| --- | --- |
| `RetentionPaceTest`, the cases in which nothing can be read | The promise went with the slowing of publishers. Only full disks bound such a log now |
| `CrowdedReadersTest.soItDoesIfTheNodesLinksAreThin` | New, and loosened after it failed. Its 2 s are back after a fix, and a relay's 1.5 copies are not. [The cause](frames-take-turns.md) is known |
| `CrowdedReadersTest.fewCrossItTwice`, `KafkaFetchTest.onceHalfIsSpentOnlyThoseThatReadQuicklyGetLargeResponses`, `FlowControlTest.aQuickClientDoesNotWaitForSlowUploads` | New, and each loosened after it failed, with nothing to show that it was wrong: from 1.05 to 1.2 copies, from 400 records to over 200, and without its case of a new client |
| `KafkaOffsetsTest.afterARecovery` | It makes a new plan if running shards have outdated the first, which the recovery is meant to refuse. Its first form waited 10 s, which hid two faults of planning |
| `WakingTest.itStillServesTheWholeOfAnIdleLog` | Eight readers for four. Each picks a server at random, and at its seed all four missed the leaves. Over eight other seeds, 25 of 31 servers were leaves, against 26 of 32 on release 0.3 |
| `LateCopiesTest` | `UseTopics` has no case, and no guard. A late copy creates a deleted topic again, as a late message does |
| `KeepingTest.retentionBySizeKeepsDisksLevel` | Tried, and it fails with 773 KiB against 768. That bound was inside the noise: release 0.3 passes it at some moment in 7 of 12 seeds, with peaks up to 784. The mean has risen from 744 to 756 KiB, for a cause that is not traced, and peaks reach 792. The replacement's bound for peaks is lowered from 832 to 800 |
| `Simulation` | A random trim no longer passed the reader that checks the index. It does again, since the check now also gets what the plain reader has read |

**These ask less because the promise changed,** as the changelog says.

| Tests | Change |
| --- | --- |
| `KafkaJsTest`, `KafkaJsPauseTest`, `KafkaJsRetryTest` | A send that may be a repeat is refused for good. That includes three cases in which release 0.3 stored it at once |
| `KafkaJsUpgradeTest`, `StaleLeadersTest`, `RemovalInAnUpgradeTest`, `RepairInAnUpgradeTest`, `StatusInAnUpgradeTest`, and cases with clients of 0.1 or 0.2 | Those releases no longer run beside this one |
| `KafkaBoundsTest.anOffsetPastThePartitionsLastRecordStillWorks`, `KafkaAdminTest.lookingAtATopic`, the audit's `routing` | Offsets count records, a topic has its partitions from its first message on, and a Kafka record's routing number is not its key's hash |
| `UntoldLossTest.aTrimOfAStoppedLogIsMadeAtOnce`, most of `DeferredTrimTest` | Such a trim waits, or is forced |
| `ReadingManualTest`, `ChosenCommitTest`, `RebalanceTest`, `GroupTest`, `OwnOffsetsTest` | A commit that is in doubt is refused, and so is a fence from before a deletion |
| `ClusterSettingsTest`, `EarlyDeletionTest` | Files only seed the settings |

**These were restored, and pass.**

| Test | What had gone |
| --- | --- |
| `TrimmedBeforeAnUpgradeTest`, `BackupTest.aBrokerThatStartsLateCostsNoMessage` | Data and a backup of formats 1 and 2. Their files were written by the earlier tests on release 0.3's code, which held a cluster in those formats |
| `UpgradeStepsTest.aDrainThatCountsOnAFullDiskIsRefused`, `UpgradeStepsTest.aMemberKeepsItsPlaceThroughTheUpgradeAndASilentOneIsDropped`, `UpgradeStepsTest.aRollbackInAnUpgradeCanBeAccepted` | They now run in the upgrade from 0.3. The last no longer asks for an era, which only format 2 needed |
| `SlowTrimTest` | Thin links, brokers that come back empty, and other segments that are lost |
| `CountsAfterFaultsTest` | Three cases on totals after kills, which needed nothing that was deleted |
| `LateCopiesTest`, `LargeTopicTableTest` | A late deletion by a client of 0.3, and a question about 20,000 long names |
| `MemberModelTest`, `OverloadTest.clientsThatDie`, `TrimTest.aRecoveryGivesUpNothing` | The earlier mix of members, the choice of seeds, and a recovery without a wait of 10 s |
| `DifferentSeedsTest` | Any node had been allowed to stop for any cause. Now only for an id that is taken |
| `KafkaBoundsTest`, `deleted` in the interop check | A consumer that has lost nothing reads on in a topic that comes back |

The rest is as strict or stricter, by reading. `UnequalRightsTest`, `HiddenFromUsersTest`, `RollbackBeforeAnUpgradeTest` and `KafkaOutageTest`
stage their cases differently, and ask the same of them.

## With the one log, and the new ways to read

Each was checked by a reader who had not made the change.

| Test | Change | Verdict |
| --- | --- | --- |
| `NodeConnectionsTest` | Fixed bounds in place of a ratio, which failed when both counts fell | As strict, though growth itself is no longer asserted |
| `RewoundCommitTest`, `RecoveredIndexTest` | They depended on a random key, and on where a topic began | As strict |
| `EarlyDeletionTest` | Counts logical bytes, since extents are shared | Weaker alone. `KeepingTest` and `DiskStoreTest` bound the space |
| `KafkaOffsetsTest`, a producer's extra wait | 2.5 ms in place of 2.0 | The old one was wrong: over 1,501 sends the old code took 2.0 to 2.4, and the new 2.1 to 2.3 |
| `FeedTest`, a lone replay through relays | Removed, and since restored | The system had got worse: 1.4 times the brokers' bytes. It is [within 1.2 again](what-readers-cost.md) |
| `PeerHealthTest` | No longer checks that "full" starts no pause | `SegmentWriterTest.aFullDiskStartsNoPause` now does |

## With quotas, and batches that share packets

Each was checked by a reader who had not made the change.

| Test | Change | Verdict |
| --- | --- | --- |
| `UserQuotaTest`, a flood on three brokers | A quota of 2 MB/s is compared with a user who keeps to it, and only one of 1 MB/s with no load | The old one was wrong: a user without a quota who offered only that much failed it too. **The new ones ask less**, and 1.5 times does not hold where the quota itself doubles the load |
| The same at 1 MB/s | It failed at 1.52. The reader made both measurements 30 s in place of 10, with the same limits, which gives 1.10 and 1.15 | The old one was wrong: with no flood, the p99 of 10 s ranged from 33 to 49 ms. Over four seeds it was 46 to 64 beside the flood, and 46 to 59 beside a plain 1 MB/s. A short burst now weighs less. A second reader agreed: both sides of the ratio got longer alike |
| `UserQuotaTest.aUserCannotUseUpTheTopics`, the quota in `ArchiveReadTest` | One more deletion, and 1,000 messages | Both were staged wrongly. As strict |
| The audit's numbering of offsets | It counts acknowledged records that nobody read, and gives two bounds among records of unknown outcome | The old one was wrong. Stricter where there are acknowledgements, and the same without holes |
| The audit's `late-retry` | An acknowledgement that cannot be placed may mean any copy | The old one was wrong. As strict where the record can tell, and it now also looks past an unplaced record |
| `BrokerChoiceTest.falseAlarms` | Larger batches, since small ones now share a broker | As strict |
| `BrokerChoiceTest.aBrokerThatIsHeard` | Ran only without weights | Was weaker: a little-used broker was no longer covered. It now runs with weights too, and there delays no answer to a ping. The old one could delay that as well, and the broker was then truly silent |

## With paced rounds, even disks and fewer packets

These too were checked by a reader who had not made the change. No other test of these parts had changed in what it asks.

| Test | Change | Verdict |
| --- | --- | --- |
| `EpochTreeTest` | Took for granted that the voters follow the epochs, since they need no connection for it | Was weaker. It now counts the nodes that are sent epochs or heartbeats, voters too |
| `GatheredShardsTest`, all disks hang | Fixed times, since a random one once passed the 5 s after which a leader hands over | Was weaker: the disks always came back in one order. Now the leader's returns first, and last |
| `ClusterSettingsTest`, one broker's lower limit | Copies at 1 KiB/s, since the excess is otherwise moved and not trimmed | Was weaker: nothing timed the default rate. `RebalancingTest` now has that broker within its limit after 1 s, at three rates |
| `StarvedVotersTest`, whoever leads is starved | The leader is also a little late between its stalls | **Asks less.** If leaders only freeze, and are punctual between, each is replaced and the lead never settles. `RollbackWithClocksTest` needs that |
| `PacketsTest`, small batches reach every broker | Each turn begins with another publisher | **Asks less.** If the same one always comes first, a loop's small batches go to its few brokers until they fill a frame. The others then get less of a light load |
| `KafkaOffsetsTest`'s model | No longer excuses an unknown offset for a trimmed batch | Stricter |
| `FeedTest`, a filtered replay | Three more seeds | Stricter |

`NettyLoopTest.tasksComeBeforeTheEndOfTheTurnAndCancelledTimersNever` failed once, at 98ac7f9b. A turn leaves its tasks for the next after 5 ms, which cold code can take. The test now checks the order in the first turn that was shorter. A second reader found it as strict.

## Two classes that went with their mechanisms

`TrimLossTest` went with the summaries at 872755b3, and `JournalReplayTest` with the writing of journals and tail files at 957d6f32.

| What the test promised | Now |
| --- | --- |
| The latest offset is not below the earliest after a trim of everything and a crash | Only the earliest was still checked. Restored as `KafkaTrimsTest.theLatestOffsetIsNotBelowTheEarliestAfterACrashThatFollowsATrimOfEverything` |
| A partition's bounds stay through later messages and later trims | `TrimTest.anAdminsTrimStopsAtItsPositionAndKnowsWhatEachPartitionLost` has the earliest. Both are restored in `KafkaTrimsTest.laterTrimsThatTakeNothingOfAPartitionKeepItsBounds` |
| The bounds are exact among very many partitions | `KafkaTrimsTest.amongTensOfThousandsOfPartitionsTheEarliestOffsetIsExact`. It checks one of 36,864 partitions where the old test checked all, and `TrimTest` checks all of 520 |
| A retention time or size that is lowered far leaves no doubt | `TrimTest.aLimitThatIsLoweredFarIsMetAtOnce`. It checks once at the end, where the old test of the size checked every 100 ms |
| So does retention on full disks | `TrimTest.fullDisksAreTrimmedAndNothingIsForgotten` |
| Confirmed bytes outlive a cut at every step, and another in the replay | `DiskStoreTest.confirmedBytesOutliveKillsAndGarblingCutsAtAnyStep` for today's log, and `JournalReplayTest.whatAnEarlierReleaseConfirmedOutlivesACutAtEveryStepOfItsReplay` for the files of 0.3 |
| A start syncs what a killed process was writing before it deletes the tail file | Had no test, though the first start after 0.3 still needs it. Restored as `JournalReplayTest.aStartSyncsWhatAnEarlierReleaseWasWritingBeforeItDeletesTheTailFile` |
| Damage in a tail file is not replayed into a mended copy (three tests) | `JournalReplayTest.anOldTailFileIsNotReplayedOverIntactRecords` plants the state that all three led to |
| A tail file that is deleted or unreadable is replaced | Nothing writes tail files any more |

## Reproductions that no longer stage

Nine reproductions of earlier bugs no longer stage their case. They ran real processes, and all these tests but one are simulated. The first five were compared with today's tests by reading alone.
The last four had none as strict, so each got a new one. None of those found a fault.

| Reproduction | Test | As strict? |
| --- | --- | --- |
| [A trim among many partitions](bugs/kafka/kafka-trim-untold-many-partitions.md) | `KafkaTrimsTest.amongTensOfThousandsOfPartitionsTheEarliestOffsetIsExact`, `TrimTest.andInEachOfTensOfThousandsOfPartitions` | Yes, together. The first has the consumer's error, and the second has records in all nine topics |
| [Wiped voters restart](bugs/cluster/restart-hides-wiped-voters.md) | `ChangingVotersTest.lostLogsStayKnownAsLostAcrossRestarts` | Yes. It allows no leader at all. `wiped-voters.py` has the case on real processes |
| [An odd list of groups](bugs/rights/odd-list-request-stops-node.md) | `MultipliedInputTest.aListOfNoBucketIsRefusedAndKeepsNoOtherWaiting` | Yes. The request comes first, and behind a valid one, and each answer is checked |
| [A bad block](bugs/storage/bad-block-keeps-node-down.md) | `DiskErrorsTest.aBadBlockKeepsNoNodeFromStartingOrFromUsingItsLog` | Yes. It spoils every file of a kind, and reads all after another broker is lost too |
| [A short outage on full disks](bugs/storage/short-outage-leaves-cluster-full.md) | `RepairRoomTest.publishersHaveRoomDuringAnOutageAndAllOfItAfterwards` | Yes. It also publishes during the outage, and wants the room back |
| [A recovery in an upgrade](bugs/recovery/recovery-in-upgrade.md) | `RecoveryInAnUpgradeTest` | Yes. Nothing rolls from 0.1 any more, so it rolls from 0.3 and 0.4, and adds a rollback. The paused publisher and reader must both fail with the cause. It fails if the history is kept during an upgrade. The script passes too when it begins with 0.3 or 0.4 |
| [`--read '*'` fetches groups and names](bugs/rights/read-all-fetches-groups-and-names.md) | `HiddenFromUsersTest.noSegmentOfAnyNodeGivesItAGroupANameOrANote` | Yes. It asks every node for every record, at three moments, and looks for the same four words. A node's own rights must get them all. It fails without the check of a copy's kind |
| [Cancelled subscriptions fill the heap](bugs/rights/subscribe-and-cancel-exhausts-heap.md) | `CancelledPullsTest`, on real processes | Yes. It has the same user, heap and 600,000 pairs, and the live heap may grow by only 32 MiB. Without the fix the node runs out of memory. The script passes too with today's greeting |
| [A deleted journal](bugs/storage/deleted-journal.md) | `DiskErrorsTest.andTheirBrokerThenTakesTheLoadOfANodeThatDies` | Yes, for the extents that have replaced those files. It has the same load, size of segments and bound of 40, and every message must be acknowledged. The fault cannot be put back, since its code is gone. The script closed 11 segments when it deleted extents |

## Release 0.5

Each change since e084fb6b was checked by a reader who had not made it. What that reader added has had no second reading.

| Test | Was the old one wrong? | Verdict |
| --- | --- | --- |
| `ForeignFolderTest` waits for every voter's log | **No.** It had found [a bug](bugs/empty-voter-follows-foreign-log.md) | Asked less: its successor also wiped a disk. The case with only a lagging voter is back, and both pass since the fix |
| `UserQuotaTest`, 30 s for 10 | Yes. Over six seeds, a user with no quota who only offers 2 MB/s fails 5 of 24 cases. The flood failed 2 to 4, by commit, and up to 1 at 30 s | **30 s asks less,** and does not only remove noise. With no flood, the p99 on 24 brokers rises in all 12 runs, from 26–32 ms in the first 10 s to 35–46 in the third, for a cause that is not traced. So `soItDoesInItsFirstTenSeconds` compares the old run with the same 10 s without the flood, and passes all 24. Its bound too is mostly above the old one |
| `RebalancingTest` and `ClusterSettingsTest`, a lowered limit | Yes. They required [a trim while others had room](bugs/operator-one-brokers-limit-trims-whole-log.md) | **Ask less** where copying is slow: 15 s for 1 s, and more at the lowest rate, as below. A fifth more bytes, and 2 s at the default rate, were needless and are taken back |
| `TrimTest`, `SlowTrimTest` | Yes. They required [a failed trim to follow](bugs/upgrade-failed-trim-deletes-later.md), as the manual said | As strict on the new promise. But a waiting admin asks again, which would hide a root that forgets. `soDoesOneWhoseAdminHasDied` restores that |
| `TrimInAnUpgradeTest` | Yes, likewise | **Asks less:** retention makes the trim due, so these cases no longer carry an admin's request through an upgrade. `TrimOutcomeTest` has its refusal |
| `ArchiveRecoveryTest`, objects go after a week | Yes. It let [a step of the clock](bugs/bucket-clock-step-deletes-backups-files.md) ruin a backup | **Asks less** of freeing space: the backup must be replaced first, and `HoldClock` stands in for the leader's hourly timer. The exact count of objects had gone, and is restored |
| `LateCopiesTest` | No | Asked less: it excuses a backup's four requests. `LateBackupTest` now replays them, and the holds must stay just as they are |
| `StoredArchiveTest.withoutFalseEnds` | Yes. The pin has [ends of 0](bugs/bucket-recovery-hides-archived-log-from-kafka.md) for a topic with 200 messages | Any common end passed. It is now bounded on both sides. **Asks less** of empty partitions, whose end of 0 may rise too |
| `TwoTimelinesTest` | Yes. Tried: node 1 had applied nothing since its restart, so the case was not staged | As strict |
| `OverloadTest`, a thin link | Yes. Tried: one publisher offered 7 batches, and needed 8 to pass | As strict. Each offers exactly the old mean, at random times |
| `ChosenCommitTest`, `TopicChangesTest` | Yes. They required [a skip](bugs/groups-receipt-after-seek-back-skips-unfinished.md), and [empty topics to fill the table](bugs/topics-one-deleted-topic-blocks-deleting.md) | As strict |
| `KafkaSecurityTest`, `LossRecoveryTest`, `FileDiskTest`, `audit/upgrade` and the rest | No | As strict or stricter: helpers, signatures, format 5 and new cases |

Four reproductions on real processes were replaced too.

| Reproduction | Verdict |
| --- | --- |
| [A message races with a deletion](bugs/topics-delete-races-with-publish.md) | As strict with the client of 0.4: of 30 races, that release loses 30 messages and this one none. `EmptyTopicDeletionTest` has today's client, but checked only the settings. It now checks the partitions, and the messages after a trim |
| [HTTP after a restore](bugs/operator-restore-unseen-by-http-clients.md) | **Asks less:** the client sends the history back, and one with a bare position is still not told. Any refusal passed. It also passes when it must get 412 after a restore, and the message and a conflict after a restart |
| [Objects from before a recovery](bugs/bucket-recovery-never-deletes-old-objects.md) | **Asks less:** an operator first releases a hold, since a recovered cluster may be a copy. A trim alone still leaves them |
| [A backup of a restored cluster](bugs/fixes-backup-of-restored-cluster-not-held.md) | As strict. The backup may wait for the copying, and must restore every message |

### Since 03ec83ac

Another reader checked these, with the tests that were both added and changed since then. What it added has had no second reading either.

| Test | Was the old one wrong? | Verdict |
| --- | --- | --- |
| `UnreadableLogTest.aLogThatIsReplacedUnreadIsKept` | **No.** One failing disk is within f, and should need no operator. Tried, and it fails | **Asks less,** and a new case requires the wait. The voters cannot tell this from [passing errors beside an old disk](bugs/store-lasting-read-errors-count-as-lost-log.md), where going on lost entries. So it is not restored |
| `RenumberedOffsetsTest`, a recovery that loses the counts | **No.** Its consumer had lost no record | Asked less: the new form keeps a sample. The old one is back, and [is expected to fail](bugs/forced-trim-past-every-sample-resets-commits.md). Two cases of forced trims gained a sample too, and that bug already had a test for what they left out |
| `KafkaArchiveTest.aForcedTrimInTheStoreMoves` | No, but it asked for more than is promised. A consumer below the loss must be told, though not before it has had the records that are left | Stricter on those records. It checked one lost offset, and now checks each |
| `KafkaBoundsTest.aFetchThatIsCutShortHasTheExactWatermark` | No | Asked less with the same body, since an error no longer ends a fetch before it reads. `KafkaFetchTest.aFetchThatEndsBeforeItHasReadAnythingHasTheExactWatermark` stages that again |
| `DamagedArchive.recover` | No | Asked less: it planned again after any failure, even one that had changed something. Now it does so only for a plan that is refused as out of date. No case of `ArchiveLossTest` or `ArchiveRollbackTest` needs even that |
| `TopicTableMemoryTest.firstMessagesCreateNoTopicsBeyondTheShare` | No. Tried, and it passes | It allowed 1,024 unused bytes for 512. Restored |
| `ArchiveLossTest.wholeFilesStayIfTheLogHasLostMessagesToo` | Yes. It required [a given-up message to come back](bugs/backup-given-up-message-comes-back.md) | Its successor is stricter on the plan and on what readers get. It **asks less** of salvage: the message's last copy was whole, and [is given up](losses-as-ranges.md#a-position-that-the-log-has-lost-and-a-topics-file-still-has) |
| `RebalancingTest.otherwiseItIsWithinItAsFastAsItCopies` | Yes. At 1 KiB/s it required a trim while others had room | Stricter: no trim, and no extra sixteenth. Its 3,840 s are the next case's 15 s at a 256th of the rate |
| `ClusterSettingsTest.aLowerSizeTrimsAQuietLogAndCanBeGivenToOneBroker` | Yes, likewise | As strict. Nobody can take the excess, and the same bounds hold after 3 s |
| `ExcessTest.theMovesWaitForADrain` | No time is promised. Tried, and it fails | **Asks less** of speed, 970 s for 400. Stricter in that the drain must outlast a minute |
| `HalfWorkingDiskTest.oneThatGivesNothingBackGetsNoNewCopies` | Yes. It read older messages after two disks had failed at f = 1 | As strict on new copies, which it now counts |
| `AcceptedLossesTest.norDoMoreThanARequestHolds` | Yes. Tried: one key falls in the partition that hides nothing | As strict |
| `SlowTrimTest.retentionGetsOnThoughFetchesAreSlowAndSequencersRestart` | No | Unchanged, and it does not pass by chance: six seeds trim 48,000 to 74,000, against a bound of 35,000 |
| `JournalReplayTest`, three cases from `DiskStoreTest` | No | The same steps, seeds and assertions |
| `ForeignFolderTest`, `EmptyTopicDeletionTest`, `ArchiveRecoveryTest`, `LateBackupTest`, `HttpRepeatsTest`, three cases of `ArchiveLossTest`, `KafkaFollower` | No | Stricter. Each keeps its case, with more cases or assertions, or fewer excuses |
| `ResumeModelTest`, `ArchiveRollbackTest`, `KafkaQuotaTest`, `HungAppendTest`, `TrimCommandTest` and helpers | No | As strict |
| `KafkaQuotaTest.recordsThatExpireInAFloodHaveNotBeenStored` | No | Unchanged. It is expected to fail again, since [its fix was undone](bugs/rights-kafka-flood-fails-stored-records.md) |
| `DroppedTombstonesTest.theClearPositionGivesEveryLiveKey` | No | It gained two positions, but sought where it had opened a reader. It now does both |

| Reproduction | Verdict |
| --- | --- |
| [Retention under a leader of 0.3](bugs/upgrade-retention-goes-on-under-old-leader.md) | It required that the old leader stays, which the fix ends. Without that line it is as strict: release 0.4 leaves 0 of 100 records, and this one all. Neither form upgrades a node without a vote first, and then trims still go on |
| [A failed trim in an upgrade](bugs/upgrade-failed-trim-deletes-later.md) | As strict with "format 5" for "format 4". The trim is refused, the upgrade ends, and 100 messages stay. Release 0.4 leaves 50 |
| [Objects from before a recovery](bugs/bucket-recovery-never-deletes-old-objects.md) | Still **asks less.** Both objects outlast the trim, the status names their hold, and they go once it is released |

### Since f7aa1dbf

These were checked by a reader who had not made the change.

| Test | Was the old one wrong? | Verdict |
| --- | --- | --- |
| `Ledger.isGivenUp` | Yes. It wanted a notice for a record that an accepted plan had named, and readers pass those | **Asks less** only of such records. The tests of seeds 227 and 268 went, since any change of timing ends their cases. `HoleInTheLogTest` has the first |
| `Account`, `WeftFollower` | In part. It forbade a hidden tombstone even to a reader that holds the key's value | That is now allowed. Stricter for groups, whose uncommitted values no longer excuse a missed tombstone |
| `SimFetching`, `StoredCluster`, `Site`, `KeptLog`, `OldRequestsTest`, `FormatsTest`, `UpgradeStepsTest` and `DataFolderTest`, since e084fb6b | No | As strict, by a reading of their changes that skipped the ends of long ones. Their lost lines are helpers that moved or became public, and format 5 in place of 4 |
| `LossRecoveryTest` and `StaleRootTest` accept repeats | In part. They let a name [resume from a bound](bugs/name-with-lost-count-repeats-messages.md) | Asked less: every open accepted, so a recovery that refused all names would have passed. Restored for names that the plan leaves alone, with no second reading. `aNameKeepsItsCountIfOnlyOthersMessagesHaveBeenTrimmedSince` still **asks less:** its count is right, but a plain open is refused. Tried |
| The recoveries' `Ledger`, `ArchiveLossTest.noNameResumesPastALostObject` | Yes, likewise | The same assertions. Tried: the ledger must accept repeats to load a cluster that was recovered before |
| `KafkaLateRequestsTest.librdkafkasRetryIsNotStoredAfterWhatItSentToTheNextLeader` | In part. Its client ignored a change of address, which librdkafka heeds | Stricter on the records, and without that change it runs the old case. It **asks less** in that its client was connected before the move. [One that connects later](bugs/kafka-held-up-request-lands-late.md) is not helped, and has no test |
| `KafkaLateChangesTest.aHeldDeletionOnAConnectionThatStaysOpenSparesANewerTopic` | Probably. It passed once though its bug is open, for a cause that was not traced | The same assertion, and still expected to fail. It now names sarama, so librdkafka's case has no test |
| `SegmentWriterTest.aFullDiskStartsNoPause` | Yes. Tried: its first form wanted one change to down and one to healthy, and there are 2 and 8 | As strict on pauses. It no longer checks that the peer becomes healthy again |
| `StalledWorkTest.theLeadMovesEverMoreSeldomIfLeadingMakesANodeSlow` | Its draft wanted one move, though a slow node is tried again after 10 s | The count is exact, and a wait that did not grow would give a third |
| `LateCopiesTest` | No | Two more cases. It excuses `AcceptRepeats`, which only a recovery undoes |
| `Simulation`, `IndexCheck` | No | Stricter: trims may pass the checker's reader, and it still fails if one passes its model |
| `formats/records.txt` | No | Released records only gain optional fields, and `Compared` wraps the same bytes. `KeptTopic`'s last field and `GiveUpAndMend` changed, but were never released |
| `HiddenFromUsersTest`, `CompactionTest`, `OffsetsBelowTheDisksTest`, `ArchiveLossTest.aNameWhoseCountIsLostDoesNotResumeFromAGuess` | No | Stricter. Each keeps its case, with more cases or assertions |
| `ArchiveFileTest`, `LaterLossesTest`, `TrimRig`, `loss-as-mark.patch` and the rest | No | As strict: helpers, arguments, and marks of expected failures that went. The first still has sections of 32 KiB |
| `KafkaOffsetsTest`, a producer's extra wait | Yes. The median of 21 sends failed 3 of 85 seeds at f7aa1dbf, and the mean wait has not changed | The same bound now holds for the first 21 sends of ten seeds together, and for 201 of one. That form is the reader's, who found a first replacement weaker |
| `BackupHoldsTest.backupsThatKeepFailingDoNotFillTheirDisk` | Yes. It took a new copy of a surviving segment for the old file | As strict, and it fails without its fix. Neither form checks drafts |
| `KafkaResetsTest.aSilentToolsResetPassesOnItsNextConnection` | In part. It required that idle connections are closed, which ended other clients | **Asks less:** a timely reset now [fails once](bugs/kafka-idle-tools-reset-fails-once.md). `aSilentToolsTimelyResetPassesAtOnce` keeps that promise, and is expected to fail |

### Since ed9c05c7

These too were checked by a reader who had not made the change.

| Test | Was the old one wrong? | Verdict |
| --- | --- | --- |
| `KafkaLateChangesTest.javasClientMustRepeatADeletionThatCouldUndoAnyChange` | In part. It refused a deletion that undid no change, in the same bytes as a timely one that must pass | **Asks less.** The old case stood for every call after any silence. Added: a creation, a setting, a deletion of records and a repeat elsewhere, which pass. `evenIfItWasRepeatedAtOnce`, with the change in the silence's first second, [is expected to fail](bugs/kafka-held-change-on-open-connection.md). Tried: it passes under the earlier rule |
| `KafkaLateChangesTest.aHeldSettingThatWasRepeatedDoesNotUndoALaterOne` | **No.** It passed by a guess that [refused plain use](bugs/second-idle-purge-refuses-later-changes.md) | **Asks less:** it lost its case with no gap. `KafkaTimelyChangesTest.norDoesLibrdkafkas` has that with the same assertions, and is expected to fail |
| `KafkaUsersTest.aUserWhoOnlyReadsGetsAProducerIdButStoresNothing` | Not by the promises, but its refusal [made Java's client spin](bugs/kafka-read-only-producer-spins.md) | **Asks less** of the id, which release 0.4 gave out too. Stricter in that the user's record must be refused and absent |
| `RecoveryCommandsTest.withEveryDiskLostThePlanNamesTheLossAndATrimOfAllGoesOn` | In part. Its open [lifted a name's refusal unasked](bugs/name-without-resume-accepts-repeats.md) | Stricter on the refusal, with the same positions. **Asks less** in that the command needs `--trust-input`, which 0.4 asked only of `--resume` |
| The audit's recovery, in `disasters.py` | **No,** by 0.4's promises: every name opened after a recovery. The changelog lists the new step, which [stops silent repeats](bugs/name-with-lost-count-repeats-messages.md) | **Asks less.** It accepted repeats after every recovery. It now does so only if the plan lists a name or a bucket |
| `AdoptionTest.objectsThatArePutBackAreCopiedAndMeanwhileShownAsMissing` | Yes. It required [a backup that could lack a file](bugs/backup-of-restored-cluster-lists-missing-object.md) | As strict. The same backup must succeed once the object is back, or given up |
| `ArchiveLossTest.aLostFileIsCopiedAgainWithoutWhatTheLogGivesUp` | Yes. It wanted a message given up that a file still had | The same assertions, with that file lost too. `aLostFileAndLaterLostBatchesMakeUpForEachOther` has the old steps, and allows no loss |
| `HiddenTombstonesTest.aGroupIsToldOnceACleaningHasDroppedThatOfAMovedKey` | Yes. It wanted a tombstone dropped long before its day had passed | The same assertions, with a second for that day. `untilThatHasAgedTheGroupGetsIt` has the old steps, and wants the tombstone itself |
| `RecoveryInAnUpgradeTest`, `CancelledPullsTest`, `noSegmentOfAnyNodeGivesItAGroupANameOrANote`, `andTheirBrokerThenTakesTheLoadOfANodeThatDies` | Their scripts [no longer stage](#reproductions-that-no-longer-stage) | As strict, by reading: the same triggers and bounds. The first has today's code speak the old formats, and only the second runs real processes |
| Two rules in an independent test's copy of the checker of histories | Yes. A reader may open past a trim that took none of its messages, and a commit leaves out slots that were sought back | As strict, by reading. The first excuses only a start up to the trim with no known message of the reader's between. The second makes the check for skips stricter |
| `ArchiveLossTest.norPastALostFileOfATopicUnlessTheLogHasIt`, `ExpiryAcrossMovesTest`, `RenumberedOffsetsTest`, `ConditionsTest`, `formats/records.txt` and the rest | No | As strict: more cases, helpers that moved, and marks of expected failures that went |
| `SubstitutesTest.aLaterRecoveryKeepsThemWithoutTheFiles` | Yes, once rebuilt batches were compressed: it knew files by zstd's mark | As strict, by reading. It also requires that files are lost |

## Release 0.6: which can be strict again

"Tried" means that the stricter form was run once on the code of 0.6, before its work on speed.

**Strict again.**

| Test | Now |
| --- | --- |
| `CrowdedReadersTest.soItDoesIfTheNodesLinksAreThin` | 1.25 copies with relays too, as at first |
| `KafkaFetchTest.onceHalfIsSpentOnlyThoseThatReadQuicklyGetLargeResponses` | A quick consumer gets as much as with no shortage. The first form wanted all 400 records, but a fetch has 293 here with no shortage too |
| `RisingFloorsTest.andALateSeek` | Every kept message, where it wanted one and was expected to fail |

**No fix is possible.** In each, two histories look the same to the cluster, and the old test's answer loses or repeats data in one of them.

| Test | The two histories |
| --- | --- |
| `UnreadableLogTest`, a cold start with a log that cannot be read from some block on | Voter 1 cannot read its log, voter 2 has entries up to n, and voter 3 lags. Either that is all, and voter 1's disk has failed for good. Or voters 1 and 2 committed more, voter 2 came back with an old disk, and voter 1's errors will pass, which is one lost disk and one pause. Every readable byte and every answer is the same for as long as the errors last. Going on after any time loses entries in the second, which `errorsThatPassDoNotCountBesideAnOldDisk` stages |
| `LossRecoveryTest.whatALoneSequencerRemembersIsKept`, a plan that lists no group | Tried, and two of four seeds list one. A lost slice of the group's bucket either had a commit of that group or did not, and only that slice would say. A plan that left the group out would hide a real setback |
| `SharedBucketTest`, objects go by a trim alone | A recovered cluster is either the only one, or a copy beside an original that needs those objects. Their disks are the same |
| The audit's recovery, and `RecoveryCommandsTest` without `--trust-input` | A name whose later slices are lost either had messages in them or did not. Opening it unasked repeats them in the first |
| `KafkaLateChangesTest`, `KafkaTimelyChangesTest`, `KafkaResetsTest` and `KafkaLateRequestsTest` | A held call has the same bytes as a timely one: see [the bug](bugs/kafka-held-change-on-open-connection.md) |

**Still open.** These could be fixed. Each miss costs time or bytes, and no answer is wrong.

| Test | Tried |
| --- | --- |
| `CrowdedReadersTest.fewCrossItTwice` | 1.09 and 1.17 copies in two of its ways, against 1.05 |
| `PacketsTest.smallBatchesOfOneTurn` | 11 of 12 brokers if the same publisher always comes first |
| `ExcessTest.theMovesWaitForADrain` | After 400 s the broker holds 4.9 MB, against 1.5 |
| `KeepingTest.retentionBySizeKeepsDisksLevel`, `WakingTest.itStillServesTheWholeOfAnIdleLog` | Both pass in their first forms, but nothing has changed their causes, and those forms passed or failed by chance. So they are left as they are |
| The other rows of [the manual's table](../docs/testing.md#where-a-test-asks-for-less-than-the-aim), and `aNameKeepsItsCountIfOnlyOthersMessagesHaveBeenTrimmedSince` | Not tried again |
