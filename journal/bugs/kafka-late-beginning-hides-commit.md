# A held beginning had an abort confirmed after its commit

**Fixed.** Found by reading the design. No release has it.

**How it showed.** The network holds a transaction's `AddPartitionsToTxn`, and the client repeats it elsewhere. Its commit is made, and the answer is lost. The first copy arrives, and is stored as the next transaction's beginning.
The client's abort then ends that empty transaction, and succeeds. A commit after an unanswered abort was confirmed in the same way. Java's client sends neither.

**Cause.** The beginning was the one stored request that acted under no number.

**Fix.** It is stored only for the transaction that it is known to mean. Its connection was told that number, or had its last answer after the transaction before had ended.
The shard says how long ago that was, so no clocks are compared. Any other is refused once. A connection counts as answered when it is made only if its client has waited for the list of versions,
since a paused listener accepts late. As for ends, a client is taken to have one such request in flight on a connection.
kafkajs does not repeat `AddOffsetsToTxn`, so there it is answered and not stored, and the offsets begin the transaction.

**Test.** `LateTransactionRequestsTest.aLateBeginningDoesNotHideHowItsTransactionEnded`, and the three after it.

**Cost.** One `retry.backoff.ms` for a beginning on a connection that was idle while the last transaction ended elsewhere, and for kafkajs on a new one.
