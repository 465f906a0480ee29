# The names of Kafka's idempotent producers could be deleted, and a retry was then stored twice

**Found by** a check of suspected bugs.

**How it showed.** `deletePublisherName` took `__weft_kafka/t/0` and `kafka/0/ID/t/0`. After the second, a retry got a second offset. By reading, a user
could also open the name of another's next producer, and so shut it out. And a commit of `__weft_forget` under a huge fence raised the fence that a bucket's
expired groups share, after which none of them expired.

**Cause.** Users could reach what the listeners keep. Deleting did not check the reserved prefix, and producers' names are not under it.

**Fix.** The form of producers' names is reserved too. Moving them under the prefix was rejected, since old and new listeners must agree on them. A group
whose fence is far above the shared one ends with a fence of its own.

**Test.** `KafkaRefusalsTest.aPartitionsNameCannotBeDeleted` and `anIdempotentProducersNameCannotBeDeleted`,
`KafkaSecurityTest.noUserCanTakeTheNameUnderWhichListenersWriteAPartition`, and `KafkaGroupNamesTest.aGroupThatEndsUnderAHugeFenceLeavesTheFencesOfItsBucketAlone`.
Two tests in `KafkaForgettingTest` that deleted a name by hand now let it expire.

**Cost.** A program whose own name has that form must take another.
