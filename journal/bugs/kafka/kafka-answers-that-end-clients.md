# Some answers to a passing failure ended a Kafka client, and a batch with acks=0 was lost at a close

**Found by** a reading of the listener's error codes beside the source of Java's client, librdkafka and kafkajs, and a check of suspected bugs.

**How it showed.** Only in tests with bare requests.

**Cause.**

- A produce request whose topic could not be looked up got `REQUEST_TIMED_OUT`, and the one behind it `OUT_OF_ORDER_SEQUENCE_NUMBER`. librdkafka takes the first as perhaps
  written, and then the second as fatal. Only failures inside a sequence had excused a gap.
- A join for which the group's bucket had no room got `INVALID_COMMIT_OFFSET_SIZE`, which ends Java's consumer and kafkajs's.
- A program built on librdkafka that gave another name was answered as Java's client is.
- A connection's first request with `acks=0` was dropped at the close if it lay behind one for metadata.
- A connection that waited to be accepted during a pause could count as newer than another listener's writes.

**Fix.** Any refusal for the moment excuses the gap after it. The join gets `COORDINATOR_NOT_AVAILABLE`. Every client that names itself and is not Java's is answered as librdkafka is. The
listener drains that connection for requests with `acks=0` alone. For a second after a pause, new connections count as made before it.

**Test.** `KafkaOutageTest`, `KafkaUnawaitedTest` and `KafkaLateRequestsTest.norDoesItWriteWhatWaitedToBeAccepted`. The last case is a race that was found by reading, and its test passed without the fix too.

**Cost.** After a pause, a producer without idempotence may be sent back for one more second.
