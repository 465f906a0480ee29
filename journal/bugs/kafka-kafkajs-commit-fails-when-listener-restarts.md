# kafkajs could not end a transaction whose listener had restarted

**Fixed** in 0.7. Found by an independent test of 0.6.

**How it showed.** After a node's clean restart, two of six producers got `GROUP_LOAD_IN_PROGRESS` from `commit()`, and could not abort either.

**Cause.** A connection that had not been told the transaction's number had its `EndTxn` refused once. kafkajs never repeats one.

**Fix.** Any client's end is taken on a connection that is younger than the transaction. kafkajs's is taken on others too, [since it cannot be late](../kafka-late-requests.md#ends).

**Test.** `LateTransactionRequestsTest.kafkaJsEndsItsTransactionOnAnyConnectionAtItsOnlyTry`, and those before and after it.

**Cost.** One more question to the shard on such a connection. An old sarama's held end passes if it is not the request that follows an addition, or a silence on a new connection.
