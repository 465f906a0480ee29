# Four leads on Kafka's producers

**Found by** reviews of the listener, and independent tests with real clients.

## A retry was acknowledged for a partition that did not have it

**How it showed.** In the simulator, a batch was ordered after its topic had been [deleted](../reading/deletion-races.md) and created with other partitions. Its retry at another listener was acknowledged.

**Cause.** Only the listener that stored a batch knew how many partitions it was sent under.

**Fix.** A deletion leaves a trace in the table of partitions, one of 1,021 by the topic's hash. A listener reads a repeated batch from the log if its topic has a trace, or if it has seen that go. If a record lies in another partition, the retry gets `UNKNOWN_SERVER_ERROR`, as the first try would have.

**Tried first.** Each listener kept only what it had seen, so one that started after the deletion did not check. That is still so for a deletion before format 3.
Reading every repeat was rejected: a failure would open a reader for each batch in flight.

**Test.** `DeletionFenceTest.norIsItsRetryAtAnotherListenerUnlessItIsInThePartitionStill` and `norAtOneThatHasStartedSinceTheDeletion`. `aTopicOfAFullTableCanBeDeleted` fails if a trace is held to the table's quota.

**Cost.** One read for each repeat in such a topic, and in those that share its trace. Traces take 33 KB at most.

## sarama was taken for kafkajs

**How it showed.** By its source. Since 2025 sarama sets a batch's highest timestamp, which was all that told the two apart if it does not ask for versions. Its numbers were then not checked, so a batch could be stored out of order or twice.

**Fix.** sarama asks for its id with no transaction timeout, and now gets the epoch 1. Without an id it sends the epoch -1. kafkajs only ever sends 0. A wrong guess gives a client the checks that all others have.

**Test.** `KafkaJsTest.saramaIsNotTakenForIt`, with requests made by hand. No such release of sarama was run.

## sarama's out-of-order errors are its own

sarama 1.22.1 had no error in 12,187 records without a fault. Over three kills, 3,307 failed as out of order. Every acknowledged record was stored once and in order, and so were three that failed.
That fits its known habit of [regrouping records in a retry](https://github.com/IBM/sarama/issues/1070): a stored batch comes again with more records, and that release [never starts a new epoch](https://github.com/IBM/sarama/pull/1661).
Kafka 4.4.0 also answers a used number with another count as out of order. One kill of Kafka under the same program did not bring the errors on, and the requests were not traced.

## Java's `OutOfOrderSequenceException` is a timeout

In kafka-clients 4.4.0, `TransactionManager.canRetry` retries that error for every producer without transactions. `Sender.canRetry` hands it to the program only if the batch has reached its delivery timeout,
used up its retries or ended already. It then stands for whatever the last answer was, as it would with Kafka. The history in which it was seen twice was not run again.

## A test that passed without its fix

`KafkaLateRequestsTest.norDoesItWriteWhatWaitedToBeAccepted` passes either way, since a woken listener accepts one connection before it hears of the log's end. `ClusterLivenessTest` asks for a connection's age
every 10 ms after a pause in the simulator, and fails without the rule.
