# A Kafka commit whose leader epoch was left at 0 was refused

**Found by** an independent test of Kafka's consumers, as a lead.

**How it showed.** kafka-python's commit of `OffsetAndMetadata(3, "", 0)` got `OFFSET_OUT_OF_RANGE`. sarama's `OffsetCommitRequest.AddBlock` sends that epoch too. Kafka stores it without a check.

**Cause.** The listener refuses an offset that was reached in another history, and 0 is no epoch of a cluster that release 0.2 or later created.

**Fix.** The epoch 0 counts as none, unless the client may keep epochs with its offsets. That is Java's, and any that names itself other than sarama and kafka-python. It cannot count as none for all,
since it is the true epoch of a cluster that release 0.1 created, and a consumer that comes from one must not make a group skip. A client that is not recognized keeps the check, so a mistake is a loud refusal.

Nor does it count as none [where an earlier history had that epoch](commit-with-epoch-0-skips-after-recovery.md).

**Test.** `KafkaCommitsTest.onlyAnEpochThatIsMeantIsChecked`.

**Cost.** A program on those clients that stores epochs itself, and brings one from a cluster of release 0.1 to a newly created cluster, is not stopped. It is then as one that sends a bare offset.
The two clients no longer get the three answers that are chosen for librdkafka, but Kafka's own.
