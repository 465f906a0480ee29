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
