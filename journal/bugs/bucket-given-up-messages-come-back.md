# Messages that a recovery gave up come back from the bucket, so readers disagree and a resumed publisher is doubled

**Fixed.** Positions that the bucket has are not given up.

Found by an independent test of object storage. In one history a reader got 100 messages, and a later one 200.

**Cause.** The plan gives up positions without regard to what the bucket has.

**Fix.** The brokers' disks [begin after them](../losses-as-ranges.md), so every reader gets them from the bucket, and no name goes back for them.

**Test.** `ArchiveLossTest.theBucketAgreesWithTheBrokersOnWhatARecoveryLeft`, and `EachLossTest.eachSegment`.

**Cost and limits.** The topic index has not counted what the disks skip, so Kafka's offsets jump, and topics' totals are no longer exact.
