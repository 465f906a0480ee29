# Spring's transactional listener skipped input when a member joined

**Fixed in 0.7.** Found by an independent test with Spring Kafka 3.3.10. The other aborts below were found by reading Kafka's clients.

**How it showed.** With commits 3 s after their offsets and six members joining, the group committed all 480 records, and the output lacked 3 to 5.

**Cause.** A rebalance aborted each transaction with offsets after a second, and every abort was told as a fencing. Spring takes that to mean that another member has the partition, and does not seek back.
A group's deletion aborted too. An admin's abort and a limit were told as fencings, and a passing lack of room for offsets, or a member of another history, got codes that end Java's producer.

**Fix.** Nothing in a Kafka group aborts a transaction. A moved partition's new owner waits, and so does the group's deletion. Only another epoch, a timeout and a new history are told as a fencing. [The design](../kafka-transaction-errors.md) has the table of codes.

**Test.** `TransactionsInRebalanceTest` and `AbortedProducersTest`.

**Cost.** The successor of a member that crashed between its offsets and its commit waits for the transaction's timeout, as on Kafka, and not a second.
A rebalance of a group that has had transactions reads the group once more, and each tick while a moved partition has held offsets.
