# A key has one history

## The problem

Kafka's producers choose partitions, and partitions can be added, so a key's messages can lie in several. Compaction and floors work by partition, but Weft's readers see none.
Release 0.5 patched each case by itself: tombstones that stayed for another partition's value, hidden tombstones that readers still got, and marks for stray and moved keys. Five known issues remained, in which a deleted key came back untold or a reader was told falsely.

A review then ran a sixth. A value lay in partition 0 and its expired tombstone in 1. A group read the value, and a floor rose past it. The cleaning now dropped the tombstone, which no floor hid, and the group kept the key for good.
The product simulation could not find that, since it placed every key by its hash.

All have one cause. **A reader may pass over a message only if it never gets an older one of that key,** and three things broke that:

- "Below this position no key repeats" held only within a partition, yet readers were excused all tombstones below it.
- A partition's floor cut the middle out of a key's history.
- A reader that also named a plain topic got the log, which still has replaced values.

## The rule

1. A cleaning flags each row that a later one replaces in another partition. Kafka's consumers get it, and Weft's readers never do.
2. For Weft's readers, a partition's floor reaches only as far as the topic is clean. The lowest floor, and all floors for Kafka, apply at once.
3. What a reader passes over, it reads only from files.

[Earlier entries](bugs/floor-hides-tombstone-in-other-partition.md) had rejected each part alone. "A floor that waits for a cleaning waits for ever" is no longer true once the cleaning flags the value, and "only a cleaning could hide the value" does no harm once the floor waits for it.

| Simpler idea | What breaks it |
| --- | --- |
| One floor for the topic, the highest | It loses kept messages |
| One floor, the lowest | One quiet partition disables `retention.bytes` |
| Hand over every hidden tombstone | Three of the five issues remain, and so does the sixth |
| Keep tombstones until the log is trimmed | Without a retention they never go |
| Refuse added partitions, or uneven floors | Stored data has both |
| Drop the replaced row for everyone | Kafka's consumers of its partition may rely on it |
| Apply floors at once, and have readers wait for the cleaning | It is safe, but under `min.compaction.lag.ms` each `DeleteRecords` could stop readers for days |

## How we know

The first model was a search of one key with three messages in three partitions, with partial cleanings, floors, expiry, both sources, stale floors and older bookmarks. None of its 30 million states was wrong. Without any one part, two messages gave a wrong answer.

`spec/history.pml` is its successor. It adds floors that applied before the rule did, and a recovery that copies files again.

| Search | Result |
| --- | --- |
| Three messages, two partitions | Holds, in 5.9 million states |
| Two messages, three partitions, a recovery | Holds, in 4.1 million states |
| No flags, or the log below a reader's border, or no wait under older floors | Each is wrong with two messages |
| A reader goes on below its border while a recovery's copies are not clean again | Wrong. It gets a value whose tombstone it is excused |
| Floors at once, with the wait kept | We expected it to fail, and it holds. So part 2 is there to keep readers going, and the wait is what makes them right |

## What the first model left out

| Question | Answer |
| --- | --- |
| Where the reach is stored | As one number in the topic's record, which readers fetch anyway. It is there only while a floor waits, so ordinary cleanings change no record |
| Old data | A second position, `flaggedTo`, begins at 0, so no command migrates anything. Resetting the old one would have forgotten which files had passed their compaction lag, and so delayed the cleaning |
| Hidden rows that 0.5 has dropped | We overlooked them. The first cleaning now [finds their keys in the log](bugs/replaced-value-from-before-upgrade-stays.md), as far as that goes back |
| Old tombstones | 0.5 let them age while another partition still showed a value. Their time begins again with the first cleaning that flags |
| A rolling upgrade | Nodes of 0.5 cannot read flags. Until format 6, a new archiver writes none, and drops no tombstone or hidden row where a key may be split |
| `compact` is switched on, old floors, a recovery | One test covers all three: the readers' floors reach further than the topic is clean. Readers wait, and a cleaning is due at once. Lowering the floors instead would show deleted records again |
| A recovery takes back files from before a cleaning | Not if floors are uneven, as already not once tombstones have gone. Such a file could have an unflagged value whose hidden successor is gone |
| Slots | A writer that picks partitions picks slots too. A flag crosses slots, as compaction within a partition always has. A reader of only some slots does not hear that another slot has replaced its value |
| Counts at a floor | A hidden row beyond the reach is flagged and never dropped, so Kafka's earliest offset lies in no gap |
| Memory | The estimate was up to twice as much for keys. Instead a key has one entry, with its last message's partition, and gets another only when it leaves a partition. An entry takes 104 bytes instead of 96, and the Bloom filters that took up to a quarter of the memory are gone |
| Which floors start a cleaning at once | Only those that a user asks for. With one busy partition in a hundred, `retention.bytes` would rewrite the whole topic for each hundredth of it |

## The readers' side

| Question | Answer |
| --- | --- |
| Where a reader's border is stored | In its marks, by topic: the last tombstone or uneven floor that it passes over. A topic with neither has none, so its readers still take the log while the store is away |
| How plain topics are merged in | They are not. Files hold a part of the log, so the client reads the log as ever, and drops what the files lack. A merge in the server needs a reader of the live log for each request. One in the client would cut mixed, compressed batches at every change of topic |
| A reader that begins just after `DeleteRecords` | The floor reached it seconds later, so 13 tests' readers were told of what was deleted before they began. We first had it accept the floor and wait for the cleaning, but a test that holds up the archivers then stopped it for good. Now its open waits for at most five seconds |
| A tombstone is dropped beyond the border | The files serve up to the border, and the log from there. The reader is told only if the log has lost it too |
| Marks of release 0.5 | A second mark says that a reader has got only clean files. Without it, marks hold until the topic's first cleaning that flags, and after that only where it had one partition. The reader is told once |
| Before that cleaning | A reader without that mark gets every hidden tombstone between the floors. That is stateless, so `ScatteredKeys` and the marks of stray and moved keys are gone. New readers do not wait for it only because tombstones were dropped, since a topic too large to compact would be unreadable |
| What we could not delete | Reading the log still ends the marks of tombstones, and a read without a border still falls back on the log. Nodes and clients of 0.5 need the first, and readers need the second while the store is away |
| Clients of release 0.5 | They get the readers' floors and no flagged row. They do not sift the log, so below uneven floors they wait for the files. With a plain topic they keep that release's known issues |
| Scans for conditions | They get flagged rows too, since they must meet every change |

## The cost

- Below its border, a reader that names a plain topic too fetches the compacted one twice, and any reader waits while the store is away.
- If a cleaning takes longer than five seconds, a reader that began meanwhile is told when the floor reaches it.
- After `DeleteRecords` on only some partitions, Weft's readers see the part that is not clean until the next cleaning. That is long under `min.compaction.lag.ms`, and for ever if compaction has stopped. It is the one weaker promise.
- A tombstone no longer stays for another partition's value. So a Kafka consumer of all partitions can be left with that value, as in Kafka.
- Each compacted topic with several partitions is rewritten once after the upgrade.
