# After a recovery, Kafka's consumers skip all that is in the bucket, and its topics count as empty

**Fixed.** An independent test of object storage found it. A consumer got none of 100 messages, and `weft topics delete --empty` deleted their topic.

**Cause.** The recovery had lost the index's counts at the brokers' first position. The index then said that no message lay below it, so nobody asked the files.

**Fix.** As after a forced trim, the index assumes that an older topic has messages up to that position. Searches then go to the files, and the topic is not empty.

**Test.** `RenumberedOffsetsTest.afterARecoveryThatLosesTheIndexConsumersGetWhatIsInTheBucket`.

**Cost.** A quiet partition's latest offset rises to that position, where it used to fall to 0. An empty batch takes consumers there.
