# A deleted key comes back when a size or `DeleteRecords` hides its tombstone, and its value is in another partition

**Fixed.** It is what [an earlier fix](floor-hides-tombstone-of-moved-key.md) left.

**How it showed.** A writer put a value in one partition, and its tombstone in another. Before the next cleaning that one outgrew `retention.bytes`, or an admin raised its floor, as `DeleteRecords` does. New readers got the old value, also after the cleaning.

**Cause.** Compaction takes a key as one in the whole topic, but each partition has its own floor. A size waits for compaction only after partitions were added, and `DeleteRecords` never waits.

**Release 0.5's fix, since removed.** A cleaning keeps a hidden tombstone while another partition has an older value. The archive sends hidden tombstones to Weft's readers, as the log does.
`ScatteredKeys` hands one over if it lies outside its key's own partition, or the reader has got a value that does. A mark keeps that in commits and bookmarks. Kafka's consumers see no change.
It goes by the floors that the reader has accepted, since a later floor can hide a value that the reader has got.

| Option | Why not |
| --- | --- |
| Every floor waits for a cleaning | The value stays through that, so the floor would wait for ever |
| A hidden tombstone deletes the value | Kafka's consumers of its partition may rely on it |
| Hide the value from Weft's readers | Only a cleaning could, so the key would be back until then, and in the log |
| Hand over every hidden tombstone | Built first. The simulation of all features failed, since topics with well-placed keys showed what was hidden |

**Cost.** Where keys are scattered, a reader may get hidden tombstones that it does not need. A partition with such a tombstone also keeps its last hidden message in its file, unseen, for exact counts. Readers hash the keys between the lowest floor and the highest.

**What that left.** In the topic's files the tombstone goes once a floor hides the value too. A reader that has got the value, and not yet the tombstone, then keeps the key and is not told.
It [gets the tombstone or is told](hidden-tombstone-dropped-untold.md) if a cleaning has replaced the value. These options were thought through, and not built:

| Option | Why not |
| --- | --- |
| Tell each reader among hidden messages when a floor rises or a hidden tombstone goes | It would stop readers of well-placed keys, which miss nothing |
| Tell only those that have got a value outside its key's own partition | It misses a tombstone that is astray itself. And librdkafka's default partitioner puts most keys there |
| Have the cleaning note such a tombstone as dropped | It does not see files that go whole, and a floor hides at once |
| Keep those files until a cleaning has read them, and serve them below every floor | Complete, but each expired file would cost a cleaning, and a topic that cannot be cleaned would free nothing |

**Fix.** Now [a key has one history](../one-history.md), which joins two options of the first table: a cleaning flags the value for Weft's readers, and the floor reaches them only then.

**Tests.** `HiddenTombstonesTest`, and `CompactionTest.norOneThatItsWriterPutInAnotherPartitionThanTheValue` and the two after it.
