# Running brokers deleted the forgotten segments just before they found a rollback

**Found by** an independent test of [the fix for a stopped log](rolled-back-root-destroys-brokers-data.md), on real processes.

**How it showed.** The voters were down for 25 s and started on a snapshot, and the same node led again. Each broker deleted 17 of its 23 closed copies, and then reported the rollback. With the latest disks, 9 segments had no copy.

**Cause.** The scrub's questions about copies had piled up for the leader's address. The old root called every segment that it had forgotten gone, and its answer came before the news of its leader term.

**Fix.** Before a broker cuts or deletes by an answer, it asks the root for its leader term. That must be the one of the view in which it asked, which no root that has restarted can have.

**Test.** `RollbackTest.aBrokerThatRanThroughItDeletesNothingBeforeItFindsOut`.

**Cost.** One more query of the root for each answer that seals or deletes something. During an upgrade there is no such check.

**Tried and failed.** Weighed and not built: the leader term in each answer. Nodes of 0.2 read those records, so each would need a twin.
