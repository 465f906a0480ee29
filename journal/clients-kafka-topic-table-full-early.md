# Kafka's table of topics was full at about 7,000 long names, and the client was told of a timeout

**Found by** an independent test of the clients.

**How it showed.** Creating topics with names of 120 characters ended in `REQUEST_TIMED_OUT`, which clients retry.

**Cause.** The table is one group, a bucket has 1 MiB, and the shard's refusal was taken for an outage.

**Fix.** It is `POLICY_VIOLATION` with the advice to delete topics, and the manual states the limit. The limit itself stays, and users' groups in that
bucket still share its room.

**Test.** `KafkaTopicTableTest`.

**Cost.** None.
