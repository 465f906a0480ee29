# librdkafka waited out its timeout on a bad transactional id

**Found by** an independent test on real processes, before any release.

**How it showed.** With an id of 256 characters, `init_transactions` hung, and nothing said why. At a standby the listener's log was silent too.

**Cause.** librdkafka retries every error of `FindCoordinator` but a failed authorization. Later responses have no message, and only two causes were logged.

**Fix.** It is told of a failed authorization, with the rule as the message. The listener logs every cause for which the cluster did not answer, once for a connection's repeats.

**Test.** `KafkaOutageTest.librdkafkaIsRefusedABadTransactionalIdWithAnErrorThatItDoesNotRetry`.
