# Suspicions about readers, groups, offsets and conditions

## Being told of a loss

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| A reset skips the archive if its command or the next member is of 0.4 | Real, fixed | [The bug](../bugs/reset-across-releases-skips-archive.md) |
| A dropped topic's archived messages cannot be reached by the reset that its refusal names | Real, fixed: it now names `kept:` too | `ResetToKeptTest.theRefusalOfThatSaysHowToReachItsArchivedMessages` |
| `weft groups reset --to start` or `weft read` can hang just after a kept topic is created | Not reproduced | Each ran into a limit of 90 s once on a crowded machine. In 16 new clusters, 48 such resets and 32 reads took at most 10 s. An unconfirmed guess: in a checkout whose source has changed, `bin/weft` first builds, and says so only to a terminal |
| A reset to a time, or other topics after a reset, skip messages | Fixed earlier | `ResetToKeptTest` |
| `commit(position)` after a seek passes unfinished work | Fixed earlier | `CommitAfterSeekTest` commits both ways |
| A group forgets what `seek(e.start())` has accepted, or what a server adds | Fixed earlier | `StoredSeeksTest`, `DroppedTombstonesTest.aGroupThatReplaysFromPositionZeroCanRestartAfterEachMessage` |
| A refusal for want of memory counts as a loss | Real, fixed | [The bug](../bugs/reader-of-many-topics-told-falsely.md) |
| A reader with more floors than a request holds cannot read | Real, fixed. A group still stores only 2,048, so its next member can be told again | [The bug](../bugs/groups-many-floors-make-archive-unreadable.md) |
| A failed question after a seek accepts stale floors | Harmless | Floors only rise, so stale ones accept less |
| A member that rejoins, gains slots or stood by keeps what it had accepted | Fixed earlier | Every slot that it has not owned all along takes its group's marks. `AcceptedLossesTest` |
| A seek beyond the told position, or of other slots, treats tombstones unlike floors | False | Both are marks of a slot, and a seek replaces them together |
| Turning `compact` off sends a group to the log, and it then misses tombstones | False | `DroppedTombstonesTest.norDoesOneOnceCompactionIsOff` |
| So does the fall back to the log after files fail | Fixed earlier | `RangeRead` ends the mark in its answer, and the next commit stores that |
| A floor makes a reader at the start count as new | Fixed earlier | `DroppedTombstonesTest.theClearPositionGivesEveryLiveKeyOfATopicThatHasLostItsFirstMessage` |
| A forgotten topic's loss is untold to shares, limited users, or once its name is used again | Fixed earlier | `BacklogCounter.markUnnamed` serves the first two. `MissingMessages` checks `forgottenEnd` before it looks at slots |
| A seek to a time throws if a trim passes the position that it found | Fixed earlier | It is a `seekToKept`. `AcceptedLossesTest.aSeekToWhatIsKeptPassesTheLogsStart` |
| `lost` is too low below one partition's floor | Not found, with or without compaction | `LostBelowFloorsTest` |
| A reader with an end or a key is told of others' messages, also at its open and in the archive | Real, fixed in part | [The bug](../bugs/groups-key-or-until-reader-told-falsely.md) |
| So is a share of the keys in the archive | Real, open | [The bug](../bugs/groups-share-told-of-message-hidden-before.md) |
| `untilEnd()` never finishes on a busy compacted topic | Real for one key, fixed | [The bug](../bugs/slow-key-reader-never-finishes.md). A reader that trims keep overtaking still follows the files, since nothing else has its keys |
| A read from the start gets 410 if a floor rises as it opens | True, and right by the code | It passes over the floors that it finds at its open. A later one takes messages that it was to return |
| A group is told of a loss at one position for ever | [A real livelock](../bugs/slow-reader-told-of-losses-for-ever.md), open, if every round is slower than the floor | The run that raised it does not show that: it had 6 exceptions in 120 s, among members that it kept replacing under a read quota. Each can be for a new loss, since the floor rose all along |
| `e.start()` passes kept messages | Real for a member without a lease, fixed | [The bug](../bugs/member-without-lease-skips-fetched.md) |
| A group's start by time is searched although it has a position | Fixed earlier | `ReaderBuilder.from(Instant)` asks the group first |
| A program with its own position, or `weft read --from`, cannot go on | Fixed earlier | Bookmarks and `kept:`. `ResumeModelTest`, `GoingOnTest` |

## Kafka's offsets

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| A forced trim resets commits that lost nothing | Real, fixed unless it passes the newest sample | [The bug](../bugs/forced-trim-resets-commits-that-lost-nothing.md) |
| It also alarms Weft's readers below it that lost nothing, and changes a retry's offset | Real, not fixed | The index has no count at the new start. [The manual](../../docs/retention.md#trim) says so |
| After a recovery, losing records that a group has read resets it | Real only where its number may be a new offset | `RenumberedOffsetsTest.afterARecoveryAnOlderCommitOutlastsTheRecordsThatItHasRead` |
| Searches by time find nothing in files after a recovery | Real, also after a forced trim. Fixed | [The bug](../bugs/time-search-passes-uncounted-files.md) |
| A recovery stalls consumers of a quiet compacted topic | Fixed earlier | `RenumberedOffsetsTest.afterARecoveryAQuietCompactedTopicIsRead` |

## Conditions and HTTP

| Suspicion | Verdict | Test or reason |
| --- | --- | --- |
| A repeat takes a copy for its own once the original is trimmed | Real, fixed, also for copies from Java | [The bug](../bugs/http-repeat-gets-position-of-later-message.md) |
| A condition below expired messages conflicts or is lost, as a shard's memory has it | True, and both answers are right: nothing is stored, and the conflict names a real message | `DroppedTombstonesTest.norDoesOneFromBeforeAHiddenMessage` |
| A repeat with position 0 is stored twice after its tombstone is dropped | Fixed earlier | `DroppedTombstonesTest.aConditionFromBeforeADroppedTombstoneNeverWins` |
| A withdrawn batch's copies are undercounted | Fixed earlier | `KeyedSender` counts answers for it while any copy is in doubt |
| A client that sends no history does not notice a restore | True, and no fix is possible | A restored cluster cannot know which positions the lost history gave out, so none can be avoided |
| `Weft-End` is below `Weft-From` | Fixed earlier | [The bug](../bugs/record-http-end-below-from.md) |
| A follower waits in silence at a node that is cut off | True by the code. It costs time only | It has no stall timeout, as a reader in Java has none by default |
| One unreadable range stops the loading of all topics' keys | Not settled. It could cost time only | `KeyLoader` has one read at a time. Clients then search for themselves |
| One user's old conditions delay others' | Not settled. It could cost time only | A node's users share `KeySearches` |
| A body larger than `http_requests` gets 503 while a follower is open | Fixed earlier | `PublishRequest.hold` looks only at other bodies |
| A reader is closed if its last chunk waits for 10 s | True by the code, and not changed | `Exchange.finish` sets that deadline. The client sees a cut answer, and can go on |
| Conflicts' payloads count towards the log's `retention.bytes` | Not settled | |
| A too long URL gets plain text, a too large batch 400, and a POST can create `__weft_log` | True of the first and last by the code, and not changed | Nothing is lost |
