# After a restore, a Kafka offset with no leader epoch can skip records of the new history

**Open.** It was found by reading, and Kafka has it too after an unclean election.

**How it shows.** A consumer reads two records that came after the backup. The cluster is restored, and stores three others. The consumer seeks to its stored offset, and gets only the third.

**Cause.** The restored log goes on from the backup's end, so offsets that the lost history gave are given again. A fetch without the epoch of its offset is the same bytes in both histories.

| Option | Verdict |
| --- | --- |
| Leave a hole of positions, as a promotion does | Exact, and the fix that is left. It changes where every restored log goes on, for all clients and tools, and has not been built |
| Let only Kafka's offsets jump | They would exceed positions, so the next renumbering would lower them |
| Give such a fetch an error that resets no client | It would stop every kafkajs consumer of the new history for good |

**What to do.** Store the leader epoch with each offset, or seek to the beginning after a restore. Members of a group are stopped, and resume from the backup's commits.

**Test.** `KafkaHistoryTest.aBareOffsetOfTheLostHistorySkipsNothing` is expected to fail.
