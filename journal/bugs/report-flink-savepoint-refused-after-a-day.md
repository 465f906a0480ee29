# A Flink job that had ever crashed could not start from its savepoint after a day

**Fixed in 0.7.** Found by an independent test with Flink 2.0. The shorter life of ids was found by reading Kafka's defaults.

**How it showed.** A job with `POOLING` was restored after a crash, later stopped with a savepoint, and rested for longer than `name.expiry`. Every start then failed with `InvalidPidMappingException`. Any producer that was idle over a weekend got that error too.

**Cause.** One abort by the cluster marked the producer id in all its epochs, and once it was forgotten all its commits were in doubt. Ids lasted a day, where Kafka's last seven.

**Fix.** The mark names its epoch. A bucket keeps it for the last 32 such ids that it has forgotten: a later epoch's commit is confirmed, and an earlier one's is fenced, as before the id was forgotten.
Ids last seven days while there is room, unless `name.expiry` is under a day.

**Test.** `IdleProducersTest.aForgottenIdsCommitIsConfirmedIfOnlyAnEarlierEpochWasAborted`. `TransactorRoomTest` checks only the rule for the week, since no test runs so long.

**Cost.** Up to 384 bytes in a bucket's checkpoint, from format 7 on. A mark that 0.6 has stored counts for the epoch that the id had then.
