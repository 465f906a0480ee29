# A Kafka consumer that started while the object store was away was left with deleted keys

**Fixed.** An independent test of retention found it. Release 0.5 has it too.

**How it showed.** Most keys of a compacted topic had been deleted, and their tombstones had expired. A new group began while the store was down, and another member soon took over. It ended with 500 deleted keys, and no error.

**Cause.** A read whose files failed was sent to the log, which still has the values that compaction has dropped. Only the connection kept the consumer there. After a rebalance it went on in the files, which lack the tombstones.
The listener made the same mistake by itself: it read the log if the files had not answered in time.

**Fix.** Below the end of the last cleaning, a Kafka consumer gets only files, and waits for them. It would not do to wait only where tombstones have gone, since one that is about to expire has the same effect.

**Test.** `KafkaCompactedReadsTest.aConsumerWaitsForTheStoreAndGetsNoValueWhoseTombstoneHasGone`, with a store that refuses and one that hangs.

**Cost.** While the store is away, Kafka's consumers cannot read the cleaned part of a compacted topic, nor search it by time. They still get all that came later.
