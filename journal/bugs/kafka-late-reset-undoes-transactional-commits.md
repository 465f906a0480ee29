# A late reset or deletion of a group undid offsets that a transaction had committed

**Fixed** in 0.7. Found by an independent test of 0.6, with librdkafka's admin client behind a link that stalled.

**How it showed.** A reset to 0 was held and timed out. A member committed 20 in a transaction, and left. The reset arrived, and was taken. After a plain commit it was refused.

**Cause.** `ClassicGroup.hold` never told `CommitOrder`, so such a group had no last commit.

**Fix.** It does now. `CommitOrder` [refuses none of a transaction's offsets](../kafka-late-requests.md#offsets), and guards them against other requests.

**Test.** `TransactionalCommitOrderTest.aToolsHeldCallDoesNotUndoThem`.

**Cost.** [An idle tool's reset can fail once](kafka-idle-tools-reset-fails-once.md) for these groups too. So can a plain commit that ends a silence, on a connection older than a transaction's for the same partition.
