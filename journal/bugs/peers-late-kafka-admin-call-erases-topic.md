# A Kafka admin call that lay in a paused listener erases newer records

**Fixed.** Found by an independent test of late requests. Release 0.4 has it.

**How it showed.** `DeleteTopics`, `IncrementalAlterConfigs` and `DeleteRecords` timed out at a paused listener, and were repeated at another. The listener woke, made them again, and hid 100 newer records of each topic.

**Cause.** Kafka's requests name no revision, so the listener learned it after it woke. It also went on with a request whose connection had closed.

**Fix.** `LateChanges` screens every admin change. It refuses one that may have waited out a pause. After a silence, Java's client must send it again, and another's waits for the end of its connection.
The listener then asks the root, and begins only if the connection is still open.

**Test.** `KafkaLateChangesTest`.

**Cost.** Each change takes one more round trip to the root. After a second's silence it takes a new connection in Java, and half a second elsewhere. A tool that does not retry fails once after a pause.
[Two narrower cases](kafka-held-change-on-open-connection.md) are left.
