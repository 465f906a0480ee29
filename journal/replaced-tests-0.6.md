# Tests that release 0.6 replaced

A fault test that fails is replaced only if the test itself is wrong, or a design decision has changed its promise. Someone who did not write the change checks that the new one is as strict.
These are all such changes since c8f3c50e, apart from new arguments, new format numbers, added checks, and expected failures that now pass unchanged.
A verdict comes from reading both versions, unless it names a run.

## The old test was wrong

| Test | What was wrong, and what it asks now | Verdict |
| --- | --- | --- |
| `RepairRoomTest.repairThatLacksRoomIsShownAndGoesOnAsRoomComes` | Its last step gave 600 KiB, and expected every copy. Repair leaves a sixteenth of what a broker holds, so the last copy needs 615 to 635 KiB, by the run. It passed by 911 bytes whenever the broker's count was four copies behind (2,186,100 bytes for 2,435,940) | Wrong, as a trace of each copy confirmed. The first replacement gave 664 KiB, which is more than needed. It now gives 640 |
| `ReturnGateTest.aNodeThatIsDownKeepsNoOtherUnreadyNotEvenOneThatRestarts` | It asked for 200 from a broker that restarts while a dead one's copies are being repaired, which [loses data](bugs/ready-ignores-replacement-under-new-id.md). Now running nodes stay ready, the restarted one waits for the repair, and after a full restart only one waits | Wrong: its 200 lets a rollout stop the holder of a last copy. As strict for running nodes, and stricter in that the repair must end. It gives up the restarted node's early 200 by design |
| `RestoredKeysTest.theOldKeyEndsWhileAVoterStaysAway` | It was expected to fail, and contradicts `aLateVoterMayTakeTheOldHost`. Now the operator is asked about exactly that key, and revokes it | As strict as both allow. The key no longer ends by itself |

## [A key has one history](one-history.md)

| Test | What it asks now | Verdict |
| --- | --- | --- |
| `HiddenTombstonesTest` | The reader's final state, and not which tombstones arrive. Three expected failures have successors that pass | Four tests had become weaker: they expected nothing, which a stalled reader gets too. **Mended:** a later message must arrive |
| `CompactionTest`, two tests | Neither value nor tombstone arrives, where both did | As strict. One now checks the state every second |
| `ArchiveReadTest.aReaderThatGotAValueFromTheLogIsToldThatItsTombstoneHasGone` | It takes the value before the cleaning, since no reader gets it afterwards | As strict. `DroppedTombstonesTest` has the old order |
| `ArchiveReadTest.soIsOneThatTurnedToTheLogWhenTheFilesFailed` | Merged into the group's test: any reader waits for the files, and never gets the deleted value | Stricter on the answer. Reading on while the store is away is given up by design |
| `DroppedTombstonesTest`, two tests of groups that turn to the log | They get no deleted value and no notice, where they got both | Stricter |
| `DroppedTombstonesTest.soDoesOneWhoseMemberSpokeTheReleaseBefore` | It reaches the log by a seek | As strict. Run: it fails if `OlderMarks.lapsedBy` ends no mark |
| `SlotsAroundLogStartTest` | All five cases end on the true state, where two were told. A new test keeps the notice, for values taken before the cleaning | Stricter |
| `ResumedBookmarksTest`, one test | The true state, in place of a notice that was expected to fail | Stricter |
| `HoleInTheLogTest.aReaderOfTheLogIsToldOnceInTheHoleThatTombstonesWereDropped` | It no longer gets the tombstone whose loss it has accepted | As strict: one notice, and all 28 values |
| `MovedKeysTest` | Deleted with the marks that it tested | `manyMovedKeysBringNoHiddenTombstoneAndLeaveABookmarkShort` keeps both of its promises |
| The product simulation's [rules](product-simulation.md#keys-in-several-partitions) | Final states, Kafka's partitions and hidden tombstones are judged more strictly. A floor of some partitions may reach Weft's readers late | The one weaker rule is the design's, and is bounded from both sides |
| Its workload | Scattered keys, more readers, and racks. So its twelve seeds are other runs | As strict. Run: they pass, and still catch all eleven mutations that the old twelve caught |

## A start from disks proves no ownership

| Test | What it asks now | Verdict |
| --- | --- | --- |
| `StoreFaultsTest.aClockThatWasAheadDoesNotPutOffSweeps` | It releases the hold of its full stop, and then asks the same in the same time | As strict. Run: it fails if `JobPlanner.isDue` goes by the clock alone |
| `SharedBucketTest.votersThatMoveOneAtATimeAreNoCopy` | Its full restart is a test of its own, which names the objects that stay. Folders are no longer told apart, so the voters only restart | As strict, under the new promise |
| `SharedBucketTest`, two tests of copied folders | They copy whole devices | Stricter: 0.5 did not notice those |
| `StoredArchiveTest.theHoldOfAnEarlierReleaseStaysWithTheOriginal` | The old hold, and the new one of the full stop | As strict |

## Kafka's clients

| Test | What it asks now | Verdict |
| --- | --- | --- |
| `OffsetsBelowTheDisksTest`, with no count left | A consumer that has lost 80 records goes on at the start, where it was out of range | **Weaker by design:** [it cannot be told from one that lost nothing](renumbered-offsets.md#where-the-counts-are-gone). The case with a count is unchanged |
| `RenumberedOffsetsTest`, after a recovery gives up records | A commit that has lost ten records goes on at the first kept one. One whose loss is sure is told | **Weaker by design,** for the same reason |
| The product simulation's `KafkaFollower` | A fetch that goes on from below the earliest offset counts as a notice, if all that its partition has lost is from before a renumbering | **Weaker, and wider than the design:** it also excuses a missing error where the counts are known. Only `RenumberedOffsetsTest` guards that. A kept record may still not be skipped |
| `CaughtUpOffsetsTest` | Two expected failures pass, and check the records too | Stricter |
| `KafkaLateChangesTest.javasClientMustRepeatOtherCallsThatCouldUndoAChange` | A held creation is made, where it was refused. The other two calls are unchanged | **Weaker by design:** a call that destroys nothing waits for nothing. A late one can bring back a deleted topic's name |

## Only 0.5 runs beside 0.6

[The design](refusing-0.3-and-0.4.md) ends clusters that serve in format 3 or 4.
The old tests were right for 0.5, and are outdated: each needed a peer that is now refused.

| Test | What became of it | Why | Verdict |
| --- | --- | --- | --- |
| `OldRequestsTest.itsTrimTakesEffectOnlyWhereItsSummariesLeaveNoDoubt` | The same three trims, on a lone root in format 3, with one topic | Old logs still hold those commands | As strict on the three outcomes. One topic cannot show that every topic needs an edge |
| `OldRequestsTest`, its three other tests | Deleted | No leader or client of 0.3 gets past the greeting, as `OldPeersTest` checks for 0.1 to 0.4 | Nothing can send those requests |
| `OverloadTest.lastingOverloadIsCarriedNearThePeakAndSharedFairly`, `UserQuotaTest` | The overload of 0.3's clients is deleted. The other cases run with today's client, at the limits that 0.4's had | Likewise | As strict: the same shares, timeouts and seeds |
| `PreambleTest.anEarlierFormatLeavesPinsUncompressed` | Deleted | No batch is built for format 3 | The case cannot arise |
| `OverloadTest.aSaturatedLaneDoesNotInviteResends` | `aSaturatedLaneAnswersEveryQuestionButNoPadding` | Answers were held back only from clients of 0.3 | As strict: the same pongs, and exactly 500 answers |
| `ClusterSettingsTest.untilAnUpgradeHasEndedTheyDoIfAllStateTheSame` | Ported to `UnfinishedUpgradesTest`, on disks that 0.5 wrote | The change must be replayed, and files must make no further one | As strict: 20 days, against files that say 10 |
| `OwnOffsetsTest.aBucketsFenceIsSharedOnlyOnceTheUpgradeHasEnded` | Ported likewise | A fence from format 3 must become its bucket's | As strict after the upgrade. The fence before it can no longer be asked for |
| `TrimInAnUpgradeTest.aTotalThatCannotBeCarriedOverExactlySaysSo` | Ported likewise | A trim can still be waiting at the upgrade | As strict: the same assertions |
| `TopicsInAnUpgradeTest.aSizedTopicKeepsTheAgeThatItsMessagesHad` | Ported likewise | The step to format 5 still carries the age over | As strict: the same assertions and times |
| `TrimInAnUpgradeTest.unlessTheDisksAreFull` | `fullDisksAreTrimmed`, at the first start on the disks of 0.3 | It still holds | **Weaker.** It takes "has a leader and is not ready" for full disks. The old test was healthy first, but a cluster that is starting is not ready either. It should wait until status names full disks |
| `UpgradeStepsTest.aLaterFormatsCommandIsRefusedUnderAnAdminsTicketToo` | The same with a node of 0.5, and a change of format 6 | It still holds | As strict. 0.5 does not have `DeleteExactly` |
| `KafkaOffsetsTest.aListenerAsksNoOlderNodeWhatOnlyItsOwnCanAnswer` | `UpgradeStepsTest.aNodesClientAsksNoOlderNodeWhatOnlyItsOwnCanAnswer`, with nodes of 0.5 | It still holds | As strict for the choice of a node: four clients, three rounds, and a request of release 6. No listener takes part |
| `BackupHoldsTest`, two tests of upgrades | `duringAnUpgradeAClusterIsBackedUp`, from 0.5, with and without a store. The expected failure passes | Format 5 has holds, so nothing is refused | Stricter with a store. Without one it publishes nothing first, so the backup's end is that of the stored log |
| `UpgradeStepsTest.itGoesAsFarAsItsOldestMemberKnows` | Deleted. The tests of a stopped cluster, and of a crash in its step, now take 0.3 and 0.4 too | Only one step waits for members | The case cannot arise, and the two others are stricter |
| `TrimInAnUpgradeTest.aTrimWaitsUntilTheLastOldNodeHasGone`, `TrimOutcomeTest.oneThatAnUpgradeWouldHoldUpIsRefusedAndDoesNotFollowIt`, `KafkaOffsetsTest.aTopicThatIsUsedDuringAnUpgradeKeepsItsPartitions` | Deleted | They guarded against listeners of 0.3 | Those listeners are refused. But `OldEntries` still runs until the topics are adopted, and has lost its test of storing an entry |
| `RecordDeletionTest.duringAnUpgradeACutAmongThoseFilesFailsUnlessTheyAreHidden`, `TopicsInAnUpgradeTest.onlyChangesThatThoseRulesGetWrongWaitForItsEnd` | Deleted | They expected refusals of format 4 | The refusals cannot arise. `RecordDeletionTest` keeps its cuts after the upgrade |
| `RecoveryInAnUpgradeTest`, five tests of `UpgradeStepsTest`, `TrimOutcomeTest.withoutListenersItIsDoneWhenItSucceedsThoughABrokerIsDown` | The old node is of 0.5, on that release's disks | It is the only old node left | As strict: the same assertions, for format 5 |
| `KafkaOffsetsTest.oldCommitsStayValidAndClientsWorkThroughAnUpgrade`, `TopicChangesTest.theTopicsOfRelease3AreAdopted`, `TopicIndexTest.anUpgradeCountsWhatIsKeptAndNumbersItByPosition` | They start the disks of 0.3 with no old node, and lose their checks of the time in format 3 | That time is gone | As strict on the stored messages and topics. **Weaker** on the time before the adoption, which can still be long after 0.1: `PartitionsAfterUpgradeTest` publishes and reads then, but does not list topics or try a creation |

## Others

| Test | What it asks now | Verdict |
| --- | --- | --- |
| `HttpRepeatsTest`, `SubstituteSizeTest` | Expected failures pass, and check the answer and the plan's bytes too | Stricter |
| `LostAnswersTest.norIsAMembersCommit` | It also mutes the new heartbeat, `KeepPresent` | As strict. The member would not be dropped otherwise, and the assertions are unchanged |
| `LateCopiesTest` | `KeepPresent` and `DescribeMembers` count as storing nothing, and need no case | As strict for the old requests. `KeepPresent` can have a member dropped as hung, so it is more than a read. Its number keeps a late copy from replacing a newer one, but only until the shard moves, and no case here replays it. That could cost a rejoin, and no message |
| `RisingFloorsTest.andALateSeek` | Every kept message, where it wanted one and was expected to fail | Stricter |
| `CrowdedReadersTest.soItDoesIfTheNodesLinksAreThin` | 1.25 copies with relays too, where it allowed 1.5 | Stricter |
| `KafkaFetchTest.onceHalfIsSpentOnlyThoseThatReadQuicklyGetLargeResponses` | A quick consumer gets as much as with no shortage, which is over the half that it asked before | Stricter |
| `ArchiveFileTest` | Rows carry the new flag, and keys may be scattered | Stricter |
| The product simulation's `Account` and `KeyStates` | A group may miss a position that the operator has asked to skip, and may end on the value before it. A member that joins after the skip must not get it | The old rules were right until skips existed. As strict for every other position and group. **A little wider than the design:** the position stays excused if the skip is refused, even at its first attempt |
| `Sender.assertAllOrdered`, as `FleetTest` uses it | It waits up to a second for the batches that the test's own sender holds back, and then flushes | The old one was wrong: a flush cannot wait for what the publisher has not been given. As strict: every assertion stays, and those batches count towards the limit of 500 ms that follows |
| The mutations `deletion-check` and `moved-keys` | The same faults, in the new code | Run: seeds 4 and 6 catch them |

## [Stripes](stripes.md)

| Test | What was wrong, and what it asks now | Verdict |
| --- | --- | --- |
| `ReturnedMemoryTest.aCancelledPullCountsWhileTheCacheKeepsItsDemand` | It used the bare pull of 0.3, which made a demand at once. A subscription that is cancelled at once makes none. Now each of 500 lives for 4 ms, and four fifths must still be refused | Outdated, since its message is gone. As strict: the same share and the same return to zero. Two pulls fill the share, so a server that freed one at its cancel would refuse none. The burst is left to the test before it |

## Signs of life

| Test | What was wrong, and what it asks now | Verdict |
| --- | --- | --- |
| `TlsTransportTest.requestsForKeyUpdatesShareOneReply` | It counted all bytes from the node, which now include a sign of life for each tick that the run takes. It uses a service between nodes, which has none, with the same limits | Outdated: its bound had come to depend on the run's time. As strict: 1,000 requests still get at most 200 bytes, through the same `TlsHandler`. No test bounds the replies that go out with signs of life |

## Rollbacks

| Test | What was wrong, and what it asks now | Verdict |
| --- | --- | --- |
| `RecoveryInAnUpgradeTest.neitherGoesOnInTheNewHistory`, for a rollback | It rolled back within a second of the publishes, and relied on the one broker that keeps its disk having a copy. Writers avoided that broker after the restart, so no node knew more than the old disks, which is [a stated limit](../docs/guarantees.md). It now waits until that broker has heard of them | Wrong: nothing made that broker take a copy, and without one `SeenView` learns of messages only once a second. **Weaker:** the assertions stay, but `SeenView` now finds the rollback, so the test passes even if a fresh copy would not. It should keep a case with no wait, in which the broker is sure to have a copy. The limit is also wider than its words: these disks go back three restarts, and only the lost messages are under a second old |

## Groups and transactions

| Test | What it asks now | Verdict |
| --- | --- | --- |
| `RollingRestartTest.noOtherKeyStallsAndNoMessageComesTwice` | With the simulator's tiny cache of epochs it [timed the epoch log's tick](bugs/new-member-waits-for-recent-entries.md). It uses the default cache, with the same load, seed and limit | The old one was wrong, and the new one is as strict on stalls and repeats. It probably no longer reads from the epoch log |
| `PinnedSegmentsTest`, three tests of freed space | No broker has a file of any pinned segment, where the stored bytes had to fall. A restore may keep the one with a committed message | Stricter: every one of over ten segments must go, and after a restore every pin |
| `PinnedSegmentsTest.oneThatFillsTheDisksIsAbortedAndOthersGoOn` | Two tests. The largest transaction is aborted before any publish is refused. On full disks, what is stored can be committed or aborted | Outdated: a transaction can no longer fill the disks. Stricter on other writers, and the refusal must now come. **A little weaker** on what follows: neither publishes after the abort, or reads the whole log for aborted messages |

## Late readers

| Test | What it asks now | Verdict |
| --- | --- | --- |
| `LateReadersTest` | Four expected failures pass | Stricter. Nothing else has changed |
| `CatchUpQueueTest.delayAppends` | The delay grows fourfold each second, where one interval in three was late | It had to change: readers no longer yield to a delay that recurs, so the queue would have had no shortage. As strict: the same assertions and times, and such growth stays above the margin over `UsualPeak`. Neither version asserts that the budget is low |
| `BackgroundBudgetTest.aSingleStallIsNoNoiseAndNoiseIsForgotten` | The same stalls, on `UsualPeak`, with exact values | Its class was replaced. As strict for one stall and for two. **Weaker** on forgetting: noise lapsed after 5 s whatever happened, and now only after calm samples. None is taken while readers run at speed, so an old peak can last as long as they do |

## Batches and feeds

| Test | What it asks now | Verdict |
| --- | --- | --- |
| `BatchesTarget` | A selection is always intact, and says whether it corrected a checksum. It used to keep a wrong one | It had to change, since the splitter now corrects. Stricter: the checksums must be equal, and the answer exact |
| `BatchFormatTest.aSelectionKeepsPlacesAndChecksumsAndNamesNoOtherTopic` | The same of a splitter that has been used before, and a bound on the size | Stricter. The empty selection is gone, since `write` takes at least one message |
| `BodyCheckTest` | `LargeBodiesTest`: large batches keep their order, a bad one is refused, and the ring ends empty | Outdated, since its lock is gone. **Weaker:** both new tests pass if each lane expands its own batches, which is [the fault](bugs/publishing/body-check-outside-the-budget.md). Nothing checks that large ones take turns, or that small and plain ones do not wait |
| `FeedServersTest` | One of five relays reads from the brokers, in the newest format. The case of format 3 is deleted | As strict. No relay serves in format 3 |
| `SelectorTest` | The same three cases, on blocks | As strict: the same assertions |

## The audit

| Rule | What it asks now | Verdict |
| --- | --- | --- |
| `unconfirmed` | It leaves out named publishers over HTTP | Right: their open returns only a count, which `resume` checks. As strict for Java's publishers. The new `fence` rule for HTTP judges only a name's first process, since even a predecessor's open excuses a fence. `test_checker.py` has no case for either |

## With the standby and Kafka's transactions

Somebody other than its author read each change.

| Test | Change | Verdict |
| --- | --- | --- |
| The product simulation's readers at a standby | They are held to the moment that it had caught up to, and not to the primary's present | As strict as the promise |
| Its operator | Asserts that a switch to tighter limits is refused, lifts them, and switches | Accepted. No seed now switches back with limits in force |
| `LateCopiesTest` | The standby's three commands have their case in `SwitchAndPromotionTest` | Accepted |
| Two tests that Kafka's transactions are refused | One now uses a bad id, and the other lost a line | Accepted |
| The simulated Kafka listener | It sees that a producer has closed its connection. Seed 4 had a held `InitProducerId` fence its own producer | **Less strict,** since the close overtook the held request. So it is undone, and [the fence is fixed](bugs/kafka-late-opening-fences-own-producer.md) |
| `OwnZoneTest.onlyTheTwoCopiesCrossZones` | Got even links after a failure | **Less strict,** so the old cases are back, and [one showed a fault](bugs/own-zone-slow-on-uneven-links.md) |
| `OwnZoneTest.onlyTheTwoCopiesCrossZones` | Got even links after a failure | **Less strict,** so the old cases are back, [one as expected to fail](bugs/own-zone-slow-on-uneven-links.md) |

## The last changes

Somebody other than its author read each change since 62256c86. Those that are not listed only add cases or arguments, or move code.

| Test | Change | Verdict |
| --- | --- | --- |
| The simulated Kafka listener | It again never sees a close | As strict as it first was |
| `OffsetsBelowTheDisksTest` | Its staging is shared with a new expected failure | As strict: the same assertions |
| `SwitchAndPromotionTest.aPromotionGivesNoPositionTwice…` | The refusal names `weft admin failback`, where it said that a cluster cannot fail back | Outdated, and as strict |
| The product simulation's HTTP members | A quarter are paced | Stricter in kinds. Each other kind is drawn a little less often |
| Its failback | A further phase. The old primary's root is not held to the invariants between the promotion and its rewind | Stricter. The other phases are as they were |
| Its standby's lost disks | It waits until every voter has its log before it wipes another | The old one was wrong: seed 20 wiped two of three voters. As strict within f, since the wipe still comes |
| `PinnedSegmentsTest`, the three cases of a small transaction in every segment | New | Sound. They ask for the abort before any refusal, for none where it would free nothing, and for a publish afterwards |
| `PinnedSegmentsTest.oldBytesBesideALongTransactionDoNotCountAsNew` | fedbf353 raised its turns from 100 to 150, and gave no reason | It hid no failure: 100 pass at that commit and now. **Both run now** |
| `MissingCodecTest` | Its publisher lingers, so that the first message cannot leave alone and uncompressed | The old staging was wrong. As strict: the same assertions |
| `FleetTest`, `OldConditionsTest` and `OwnZoneTest` | Stagings have moved into methods, and one expected failure passes | As strict: the same seeds and assertions |
| The independent record's checker | Weft's and HTTP's readers may miss a message whose key has a later one in any partition, where that had to be in the same one | Outdated by [one history](one-history.md). A key's last message must still arrive, and the rule for Kafka's consumers is unchanged |

Two faults of the product simulation were [found by new seeds](final-check-0.6.md#new-seeds). Somebody else has read both changes. The second excuses only messages that the log has trimmed and that compaction may drop on every path.

| Test | What was wrong, and what it asks now |
| --- | --- |
| `SimListener` | Its client kept to the first history that it met, and a real listener's has its node's. So after a recovery it was refused until the node restarted. It now has the real one's client |
| `RemovalCheck` | It took the deletion of an empty topic for a loss if compaction had emptied it. A deleted topic's floor may now pass a message that the log has trimmed and that compaction may drop for every reader |

`MissingCodecTest` once got a 200 where it expects a 503. Its first message could leave alone, and a batch that does not shrink is stored uncompressed, so that answer is right. A flush after the first message gives it every time.
The publisher now lingers, so the first batch is full. The assertions are as they were.
