# Which tests were replaced in 0.7, and why?

## Kafka's transactions at rebalances and deletions

These asserted [the aborts that lost data](bugs/report-spring-skips-input-at-rebalance.md). Nobody else has checked their replacements yet.

| Test | Now |
| --- | --- |
| `LateTransactionRequestsTest.theSuccessorOfAFrozenMemberIsAssignedOnlyOnceItsTransactionCanNoLongerCommit` and `aCommitThatComesInTimeIsSeenByTheSuccessor` | `TransactionsInRebalanceTest`. The successor waits for the commit or the timeout, at its assignment or at its offsets |
| `TransactionalProducersTest.deletingAGroupAbortsATransactionThatHasOffsetsThere` | `AbortedProducersTest.aGroupsDeletionWaitsForATransactionThatHasOffsetsThere` |
| `CopierSimulation` | Its copiers abort and go on after an admin's abort, where they were fenced. Its checks, seeds and faults are the same |
