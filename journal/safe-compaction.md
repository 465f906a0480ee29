# Safe compaction

## The problem

Independent tests of 0.4 showed that compaction dropped tombstones without proof that they could go: by the time of day, and while another partition had an older value. With many keys it also hardly got on.

## The clock

| Option | Why it lost or won |
| --- | --- |
| The clock of the log's retention, or of topics' | Both stand still without a `retention.time` |
| Each leader times what it has seen itself | It stores nothing, but a daily restart would keep every tombstone |
| **A clock that leaders advance, and store every five seconds** | Chosen, as `TidyClock`. A change of leader loses up to five seconds, which keeps more |

In format 4 the time of day stays in use, since an older leader would misread any other stamps.

## Tombstones

This was the design of 0.5. [Flags](one-history.md) have replaced it.

| Option | Why it lost or won |
| --- | --- |
| Let a tombstone delete its key in every partition | Kafka's clients may use one key in several |
| A table of the expired tombstones' keys | Tombstones that must stay could fill it for good, and then no other would go |
| A filter of all values that stay | A large topic would saturate it |
| **A filter of expired tombstones' keys, and one of the values that pass it** | Chosen, as `NeededTombstones`. Its errors keep a tombstone until a later cleaning. It takes up to a quarter of the memory for keys |

Tombstones that stay for this reason start no new period of aging, so a quiet topic is not rewritten again.

Such a tombstone also [outlasts its partition's floor](bugs/floor-hides-tombstone-in-other-partition.md). Where Weft moved the key, by adding partitions, [the size waits for compaction](bugs/floor-hides-tombstone-of-moved-key.md).

## Many keys

Splitting keys by hash into passes was not needed. A full table goes on noting the keys that it has, so the passes grow with the keys and no longer with the messages.
In `CompactionTest`, 0.4 wrote 113 MB to compact 10,400 messages of 260 keys. The test now holds all writing to three times the backlog.

## Rare cases of compaction, as of 0.6

It is compacted once a third of its files' bytes are new, and otherwise after ten seconds plus one for each MiB. So its files stay within about twice its live size.

| What | Rule |
| --- | --- |
| A key in several partitions | Weft's readers get only its last message, whatever its partition or slot. Kafka's consumers get each partition's last, as in Kafka, so a tombstone deletes no value in another partition for them. In 0.6 [a key that added partitions had moved](bugs/keep-added-partitions-drop-kafkas-last-record.md) was an exception |
| A reader that is slower than that | Gets `TrimmedException`, since it may have missed a deletion. So does one that read the topic in the log, and was overtaken by a trim |
| A reader that has seen nothing | Needs no tombstone. That is one from the start, or from a position no later than the topic's creation. A group has seen what its members were handed, committed or not, until it is reset to the start or a number. A bookmark may have seen whatever came after it. Going on after a loss forgets nothing. To resume, it takes a group or a [bookmark](../docs/reading.md#storing-your-own-place) |
| A reader that passes over tombstones or floors | Gets only what compaction has left below them, even if it names other topics too and the log has more |
| A read up to the present | Goes further if a message before its end has been replaced by one beyond, so it has every live key. A reader with `until(position)` does not, nor an HTTP read that has sent its `Weft-End` |
| `retention.time`, `retention.bytes` | Apply as well, if the topic has them, unless [Kafka's admin](../docs/kafka.md#a-topics-settings) has made its policy `compact` alone. Sizes count messages as they were published, but those dropped from the oldest file may not count. |
| A floor in only some partitions | Applies to Kafka's consumers at once, and to Weft's readers as far as the topic has been compacted. Otherwise an older value in another partition would come back. `DeleteRecords` starts a compaction at once, unless `min.compaction.lag.ms` holds it up. A new reader waits up to 5 s for that. One that began earlier gets `TrimmedException` if the floor then passes its messages |
| A topic that has such floors already | Readers below them wait for one compaction. That happens when `compact` is switched on, after a recovery, and after the upgrade from 0.5. It looks for the hidden messages in the log too. One that both the log and the files have lost [replaces nothing](bugs/replaced-value-from-before-upgrade-stays.md), and the archiver logs a warning |
| Size | The first 2,048 files of a topic are compacted, which is up to 128 GiB with [enough memory](../docs/memory.md). If its live keys need more, compaction stops, every message stays, and `weft status` says so |
