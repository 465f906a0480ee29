# One missing object makes a recovery give up later batches that the bucket has

**Fixed.** The object is copied again from the brokers before the plan is made.

Found by an independent test of the archive's recovery. Readers got 200 of 300 messages, each of which was on the broker or in the bucket.

**Cause.** The brokers' disks cannot begin after the lost segment while they have the only copy of an earlier range. So the whole log's files end at that range, and the later ones are dropped.

**Fix.** A job copies the missing range again, between the other files. That loses nothing, so it needs no consent.

**Test.** `ArchiveLossTest.aLostObjectAndLaterLostBatchesMakeUpForEachOther`.

**Cost and limits.** If the brokers have only a part of that object's range, or the job fails three times, the plan still gives up the later batches, and names their positions.
