# Messages that a recovery gave up come back from the bucket, so readers disagree and a resumed publisher is doubled

**Open.** The bucket still serves positions that the log has given up.

Found by an independent test of object storage. In one history a reader got 100 messages, and a later one 200.

**Cause.** The plan gives up positions without regard to what the bucket has.

**What a fix needs.** A recovery that moves the brokers' start past the lost positions which the bucket has, and takes the index's counts there from the files.

**Test.** `ArchiveLossTest.theBucketAgreesWithTheBrokersOnWhatARecoveryLeft`, which is expected to fail.
