# Finished jobs with transactional ids of their own locked new producers out

**Fixed in 0.7.** Found by an independent test of Kafka's transactions on the smallest nodes.

**How it showed.** After 33 jobs that had each written to 200 partitions and closed, no new producer could begin for a day.

**Cause.** Each partition that a producer had written kept a row and 320 bytes until its id was forgotten.

**Fix.** When room is short for an id, a stream or a batch, producers that are between transactions give up their streams, the longest idle first. Each keeps 12 bytes, with its sequence, and is opened again by its next batch.
Forgetting such ids would have ended producers that were only idle, and dropping the sequences would have let a late batch into the next transaction.

**Test.** `IdleProducersTest.finishedJobsMakeRoomAndOneThatWasOnlyIdleGoesOnExactly`.

**Cost.** One more commit before such a producer's next batch for each partition. A new record in slices, from format 7 on. An id still takes 1 KiB and those bytes for `name.expiry`, so the smallest nodes hold about 700 such jobs a day.
