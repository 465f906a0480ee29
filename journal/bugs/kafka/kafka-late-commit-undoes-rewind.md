# A late commit undid a member's rewind and its later commit

**Found by** an independent test of Kafka's clients.

**How it showed.** A commit of 90 was held up. The member went back to 20 and committed 30 on a new connection. Then the offset became 90.

**Cause.** A forward move was refused only after a rewind below the stored offset, and the usual rewind is to that offset.

**Fix.** The direction no longer counts. Within a generation an offset is set only through the connection that last set it, or a newer one. That
covers metadata too. Still admitted: a tool's late reset after all members have left, since such tools do not retry.

**Test.** `KafkaAbandonedRequestsTest.aLateCommitDoesNotUndoARewindToTheLastCommit`, `CommitOrderTest`.

**Cost.** Reasoned: a consumer whose connection is older than its coordinator's move reconnects once.
