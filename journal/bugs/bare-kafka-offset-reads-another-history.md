# After a restore, a Kafka offset with no leader epoch skipped records of the new history

**Fixed,** for logs and backups of format 7. It was found by reading, and Kafka has it too after an unclean election.

**How it showed.** A consumer read two records that came after the backup. The cluster was restored, and stored three others. The consumer sought its stored offset, and got only the third.
A recovery of voters and an accepted rollback had the same fault, and so had a position that a program stores without its history.

**Cause.** The log went on from its old end, so offsets that the lost history gave were given again. A fetch without the epoch of its offset is the same bytes in both histories.

**Fix.** Each history that begins from an older state leaves a hole of positions, as a promotion does, and offsets go on from its end. `RootMachine.addHole` is the one way to do that.
The hole has 2^42 positions, and 2^20 more for each second of a cycle of 194 days. So a backup that is restored twice does not repeat the first restore's numbers. If the cycle has turned between the two, those lie beyond the log's end, which is an error.
The archive's copies take a hole in one range, where they would have needed a dozen rounds of growing ones.

With holes, seed 15 of `RepeatedLossTest` met an older stall: a recovery's plan waited 36 s for each lost object that could not be copied again. It now stops at the first, since it keeps no file beyond that. A plan also no longer counts a hole whose epoch is lost as messages.

| Option | Why not |
| --- | --- |
| Let only Kafka's offsets jump | They would exceed positions, so the next renumbering would lower them |
| Give such a fetch an error that resets no client | It would stop every kafkajs consumer of the new history for good |
| A hole of fixed length | Two restores of one backup would go on at the same position |
| End the hole at a multiple of the time since 2025 | A hole's epoch has a slice for each 2^31 positions, so it would grow without bound |

**Test.** `KafkaHistoryTest.aBareOffsetOfTheLostHistorySkipsNothing`, and `NoOffsetTwiceTest` for a second restore and an accepted rollback. The product simulation now has holes beside an object store.

**Cost.** Positions have 13 or 14 digits afterwards, and JavaScript's numbers hold them for at least 400 restores. Kafka's tools show the jump as lag until a group has read past it.
A recovery or a forced trim while the hole is in the log keeps no sample of the earlier offsets, as after a promotion. So more consumers get `CORRUPT_MESSAGE` then.

**What remains.** A log or a backup from before format 7 gets no hole, since its commands must not change. A consumer with a bare offset is not told that records which it has read are gone. A new cluster in place of an old one begins at 0.
