# After a switch, a Kafka group's commit at the old primary was told that its offsets were too large

**Fixed.** Found by a recorded run of a switch under load. No release has it.

**How it showed.** The commit got `INVALID_COMMIT_OFFSET_SIZE`, which Java's consumer throws as fatal. The manual says that groups are told to try again.

**Cause.** A node's own client stays with its cluster, so it ends a call that a standby refuses as `INVALID`. The listener took every such code for a verdict on the request. A group's deletion would likewise have got `NON_EMPTY_GROUP`.
Simulations missed it, since their listeners use an ordinary client, which follows a switch.

**Fix.** `Futures.is` gives a standby's refusal no kind, so it is answered with `COORDINATOR_NOT_AVAILABLE`.

**Test.** `TransactionsAtAStandbyTest.theOldPrimaryTellsAGroupToTryAgain`.

**Cost.** None.
