# Deleting one topic made Flink lose checkpointed records of another

**Fixed in 0.7.** Found by an independent test with Flink 2.0.

**How it showed.** A job with two output topics crashed between a checkpoint and its commit, and one topic was deleted meanwhile. The restored job ran on, and the other topic lacked that checkpoint's records.

**Cause.** A deletion gave transactions 5 s, and then aborted them. Flink cannot send a checkpoint's records again, and passes over a commit that is fenced.

**Fix.** No deletion aborts a transaction of Kafka's. It stays unsettled until that has ended, while other deletions pass it. A commit brings the topic back. See [the options](../kafka-transaction-errors.md#a-topics-deletion).

**Test.** `AbortedProducersTest.aTopicsDeletionWaitsForTheTransactionAndHoldsUpNoOther`.

**Cost.** The name cannot be created again until the transaction ends, and the leader asks the brokers and shards five times a second meanwhile. One new request. Until an upgrade has ended, later deletions wait behind such a one.
