# One simulation of all features together

## The problem

About 3,600 tests passed in 0.4, and independent tests then found 161 bugs in it. Most need two features, or a feature and an operator's command. The main simulation has
no kept topics, and its faults last six seconds. `ArchiveModelTest` reads only at the end, with new readers. [The manual](../docs/testing.md#all-features-together) says what `ProductSimulation` does instead.

## How it knows what may be gone

| Option | Verdict |
| --- | --- |
| Work out what each topic should have from the settings alone | Not tried. Retention may be late by any amount, so this cannot tell whether a notice of a loss is true |
| Take the root's floors as the truth | Not tried. It would pass every bug that raises a floor wrongly |
| Both, in two steps | Chosen. Each floor and start that the root sets is held against the operator's own record of settings and commands. Readers are then held against those floors, exactly |

An acknowledgement can arrive long after its message was read or hidden. So each check notes what it needs, and runs when the round's publishes all have outcomes.

The root's invariants are in the tests, behind one hook, `Root.inspect`. A `verify()` in each part could not check the main one: a topic's files have gaps wherever it had no message, and only the list of all messages says whether a gap is empty.

## Known bugs that it finds

These bugs had been fixed before the simulation existed. **So each fault was put back afterwards,** by a small patch that takes out the heart of its fix. That is not the code of 0.4, and the simulation's author had read the list of bugs.
`weft-testing/mutations/run NAME` repeats one. The seed is the first to fail of the twelve that `mvn verify` runs, at e4db59a5. Any change of timing gives other seeds.

| Bug | Patch | Seed | How it showed |
| --- | --- | --- | --- |
| [A forced trim empties a sized topic](bugs/topics-forced-trim-empties-sized-topic.md) | `size-proof` | 1 | A floor left 4 KiB of 32 |
| [A consumer never reaches the end](bugs/archive-kafka-consumer-never-reaches-end.md) | `compacted-end` | 5 | It stood still in an audit |
| [Records have two offsets](bugs/archive-forced-trim-kafka-group-skips-records.md) | `file-numbering` | 7 | A consumer went back to an earlier position |
| [A recovery empties a compacted topic](bugs/backup-recovery-empties-compacted-topic.md) | `copy-again` | 10 | No file or loss covered a message |
| [A lost file hides older ones](bugs/backup-lost-file-hides-older-ones-from-kafka.md) | `loss-as-mark` | 11 | A consumer missed a record that no plan had named |
| [`compact=true` erases a topic](bugs/archive-setting-compact-again-erases-topic.md) | `compact-again` | 3 | A floor rose that no setting allowed |
| [An unlimited size deletes messages](bugs/topics-unlimited-bytes-deletes-messages.md) | `unlimited-bytes` | 11 | A reader missed a kept message |
| [A deletion as empty erases a new message](bugs/topics-paused-delete-erases-new-messages.md) | `deletion-check` | 3 | A message was hidden 4 ms after it was sent |
| [A backup's objects are deleted](bugs/bucket-backup-useless-after-trim.md) | `backup-hold` | 3 | A restored cluster lacked a file |
| [A clock's step drops tombstones](bugs/archive-clock-step-drops-tombstones-early.md) | `tidy-clock` | 7 | Tombstones of a day's retention had gone within 25 s |
| [Deleted keys return](bugs/archive-deleted-keys-return-after-more-partitions.md) | `moved-keys` | 3 | A new reader got a value without its tombstone |
| [A stale condition wins](bugs/http-stale-condition-wins-after-tombstone-dropped.md) | `strict-scan` | 43 | A call passed over its key's tombstone |

Those twelve miss `strict-scan`, which took `simulate --product 12 60`. Seed 10 found it before recoveries were drawn too.

Three more faults were put back, and the twelve seeds missed them. Their patches are not kept.

| Bug | Fault | Remark |
| --- | --- | --- |
| [A share is not told after more partitions](bugs/archive-key-share-not-told-after-more-partitions.md) | `Topic.lowestFloor` ignores when a partition was added | Seed 1 found it before recoveries were drawn too |
| [A trim overtakes a fetch](bugs/kafka-fetch-overtaken-by-trim-skips.md) | `PlaceSearch` leaves out `checkNotOvertaken` | It needs a trim within one search |
| [A group that read the log misses tombstones](bugs/archive-group-that-read-the-log-misses-tombstones.md) | `PassedFloors.tombstones` ignores that the log was read | Not traced |

It missed that [aborted and conflicting batches trim the log](dead-bytes.md), because it made too few. Seeds from 64000 make several times as many bytes of those as of others, and three of the build's four fail on 0beb6ea7.
A first version with batches of up to 40 KB passed there: each filled a segment of its own, or lay beyond its last live batch.

## New bugs that it found

About 260 runs of 165 seeds, on code that changed meanwhile, gave five: [wrong offsets in a file](bugs/model-file-gets-wrong-offsets.md), [a seek that accepts later losses](bugs/model-seek-accepts-later-loss.md),
[a `DeleteRecords` that hides too much](bugs/model-delete-records-hides-later-records.md), [a new group's tombstones](bugs/model-group-without-commit-misses-tombstones.md) and [a trim that a recovery hides](bugs/model-recovery-hides-trim-from-kafka.md).
Four of them showed in only one or two seeds, so the build's twelve are not enough before a release. A seed takes about 15 s of one core.

Seeds 5000 to 5300 at ed9c05c7 gave two more: [a first bookmark that misses tombstones](bugs/model-first-bookmark-misses-tombstones.md) and [a forced trim that a recovery forgets](bugs/model-recovery-forgets-forced-trim.md).
Seeds 5301 to 5400 passed at f362b9f9, which has fixes for both.

## Keys in several partitions

Until 0.6 it placed every key by its hash, so it could not find [the faults of split histories](one-history.md). Now a seed pins 0, 10, 50 or 100% of its messages to a random partition, as Kafka's producers may.
The operator also deletes one partition's recent records in a compacted topic and begins a reader at once, and more readers name such a topic with a plain one.

Scattering alone would have found little. The old rule let a reader miss whatever was hidden before it began, even if it then got that key's older value. So the rules changed too:

| Rule | Before | Now |
| --- | --- | --- |
| A reader's final state | Not checked, except for tombstones that compaction had dropped | It keeps an older value only if it was told of a loss *after* it got that value |
| Kafka's consumers, and the files | Might lack any message that a later one of its key replaced | Only if that is in the same partition, or the key alone placed both |
| A hidden tombstone | Might reach a reader that had its value | Reaches nobody |
| A floor of some partitions | Applied to all at once | The one weaker rule. For Weft's readers it must reach as far as the topic is clean, may never fall, and must apply in full within 60 s after an audit |

Taking the readers' floors from the root, and checking those by themselves, keeps the rule for notices exact. Letting a floor be merely possible until the cleaning would have let a reader be told twice of one loss.

On the code of release 0.5 (c8f3c50e), with its hidden tombstones let pass, **24 of the seeds 0 to 71 end on a wrong state:** 1, 2, 3, 6, 13, 17, 24, 28, 33, 35, 43, 47 to 52, 55, 59, 61, 63, 64, 67 and 70. Four of those are among the build's twelve.
Bookmarks and both kinds of groups fail, with the topic alone and beside others. Seed 65 found another bug, [a plan that never ends](bugs/model-plan-for-lost-object-never-ends.md).

The first run also said that `retention.bytes` hid up to 111 bytes too much. That was the model's mistake: a pin pads a key's length by three bytes, and those count.
Seed 6029 showed a second: a floor that rose while the run waited after an audit was judged only after a restore had taken the ledger back. The ledger is now settled after that wait.

A first form of the fix let a new reader accept a floor whose cleaning was about to end. Nine of the seeds 6000 to 6059 failed as "has missed a message untold". In the one that was traced, that message had been deleted just before the reader began,
so the rule asks more here than the manual. It was left so, since the form that stayed waits for the cleaning instead.
With the sifting of the log by the files taken out of the fix, four of the build's twelve seeds fail.

## What it lets pass

- Any notice to a reader below a forced trim, or [below the brokers' first position after a recovery](bugs/recovery-reader-told-of-false-loss.md), and any to a Kafka consumer whose offset is from before a renumbering.
- A wrong offset after a renumbering, if every path gives the same one and it has not fallen.
- A trim by the log's `retention.bytes` that is up to four segments early, and compaction of a topic that was compacted at any time.
- An older value as a key's final state, if a forced trim or a recovery took the last message, or if the topic was not compacted at some time since that was hidden or the reader began.
- A backup that fails, and whatever a group loses once a plan has set its bucket back.
- The open bugs that comments in its code name.

It leaves out `IndexCheck`, which needs every message to be read before it is trimmed. It draws no rollback of the voters, and no fault during a recovery or a restore.

## Wrong guesses

The first version of the rule was too strict. It kept a key's last message in each partition, although a key that added partitions have moved is compacted across them. It also expected every conditional call to have a known outcome under faults,
and forgot that a reader which crashes before it stores its place is told again.

On 0fde80d2, with scattered keys and racks, 198 of the seeds 7000 to 7199 pass. The other two found [a dropped tombstone that a floor passed](bugs/model-notice-names-later-position.md), and [a hidden one that was shown](bugs/model-late-compaction-shows-hidden-tombstone.md).

## What checks what, as of 0.6

| Checked | By |
| --- | --- |
| After each of the root's commands: no floor or start falls, and files and recorded losses cover each series | `RootWatch` |
| A setting, a command or an accepted plan allowed the removal of each message, at the moment when the root removed it | `RemovalCheck` |
| Each reader gets every other message, on every path. It is told of each real loss, and of no other | `Account` |
| Unless it is told of a loss, a reader of a compacted topic ends on each key's true state | `KeyStates` |
| A record has one offset. Only a forced trim or a new history changes it, and then it rises | `OffsetBook` |
| No condition passes over a message of its key | `Writers` |
