# One missing object makes a recovery give up later batches that the bucket has

**Open.** It takes a missing object whose messages the brokers have, and a later lost segment. The plan names the positions.

Found by an independent test of the archive's recovery. Readers got 200 of 300 messages, each of which was on the broker or in the bucket.

**Cause.** The brokers' disks cannot begin after the lost segment while they have the only copy of an earlier range. So the whole log's files end at that range, and the later ones are dropped.

**What a fix needs.** A job that copies the missing range again, between the other files, before the plan is made.

**Test.** `ArchiveLossTest.aLostObjectAndLaterLostBatchesMakeUpForEachOther`, which is expected to fail.
