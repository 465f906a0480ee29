# A copy with a Kafka record's routing number can land in another partition

**Found by** an independent test of the clients.

**How it showed.** kcat wrote 100 keys to six partitions, and a Weft program published each again with its `routing()`. 77 copies were in another partition than their originals. In release 0.2 none were.

**Cause.** [To give a key one slot](kafka-key-split-between-members.md), such a record was pinned, and a pinned record's number gives its partition only together with a mark that a copy lacks.

**First fix, in part.** A record is pinned only if no number lies in both its partition and its key's slot. Otherwise it gets that number, and copies keep both. With an odd number of partitions there always is one.

**Why one number is not enough.** The slot is the number's remainder by 256, and the partition its remainder by their count. If that count is even, a key in an odd slot and an even partition needs a number that is both odd and even.
So a copy, which has only the number, keeps one of the two. Release 0.2 gave up the key's slot, in the original too. `routing()` now keeps the slot, and `KafkaPartitions.partitioning` the partition.

**Fix.** A message has an optional partition of its own, in `publish`, `MessageBatch.add` and `Message`. It is stored as the pin, so the format is the same.
A copy with `routing()` and `partition()` keeps both. Any publisher can now pin, so a null key can be padded too, `Splitter` keeps the pin, and a batch with a pin is not compressed.
Allowing that would make a node without the codec unable to tell a message's partition. The reviews below looked for a fix with one number, and still hold.

**Test.** `KafkaRoutingTest`, `FailedPublishTest.aPartitionComesBackBesideTheSlotOrIsRefusedAtOnce`, and `RefusalTest` for batches that are split.

**Cost.** Up to 255 additions for such a record.

**Tried and failed.** On paper, `routing()` returned the number of the partition. A copy then goes to another member of a key-sharing group than its original, which release 0.2 did not do either, and `Message` needs another component.

A second review looked for a way to carry the mark in the number. Every number from 0 up already has a promised slot and partition, so none is free to mean "pinned". A signature of the key in its high bits would move
some programs' own numbers to other partitions. A negative number is free, but `routing()` is never negative: `routing() % n` would break, and so would a publisher of 0.2 that is given it.
Undoing the pin brings back one key at two members, which takes no copy at all.

The first review suspected `Splitter` of dropping the mark. It cannot: only Kafka's listener pins, and its batches are never divisible.

A third review tried to let the copy's publisher pin it, since that has the key as well as the number. It would have to know such a number from a program's own. With 8 bits of slot and 12 of partition, 11 are left for a signature of the key.
One own number in 2^19 would then go to a wrong partition without a word, where today none does. And a publisher of 0.2, or one that compresses, cannot pin at all.
