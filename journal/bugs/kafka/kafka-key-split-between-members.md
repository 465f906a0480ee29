# One key from a librdkafka producer went to two members of a key-sharing group

**Found by** an independent test of the clients.

**How it showed.** 99 of 1,000 keys that kcat wrote to two topics went to two members.

**Cause.** One routing number was both partition and slot, and it was moved to fit the partition that the client chose. With an even number of partitions,
no number gives every pair of the two.

**Fix.** Such a record is pinned: its routing number has the key's slot in its low byte and the partition above, and its key's length is padded to say so.
Clients work out slots and nodes work out partitions, so only nodes need to know.

A flag in the batch's header or a negative number was rejected, since released clients refuse both. So was a reserved range of numbers, which stored
hashes and programs' own numbers already use.

**Test.** `KafkaRefusalsTest.aKeyHasOneSlotInWhicheverPartitionItsProducerPutsIt` and `aKeyStaysInThePartitionThatItsProducerChose`.

**Cost.** Up to three bytes for such a record. It waits for format 3, and older records keep their slots. A key of 2 MiB or more is still moved.
