# A Kafka admin call that lay in a paused listener erases newer records

**Fixed.** Found by an independent test of late requests. Release 0.4 has it.

**How it showed.** `DeleteTopics`, `IncrementalAlterConfigs` and `DeleteRecords` timed out at a paused listener, and were repeated at another. The listener woke, made them again, and hid 100 newer records of each topic.

**Cause.** Kafka's requests name no revision, so the listener learned it after it woke. It also went on with a request whose connection had closed.

**Fix.** `LateChanges` screens every admin change. It refuses one that may have waited out a pause. After a silence, it waits for the end of its connection, and is [judged by what was done meanwhile](../kafka-late-changes.md).
The listener then asks the root, and begins only if the connection is still open.

**Test.** `KafkaLateChangesTest`.

**Cost.** Each change takes one more round trip to the root. After a second's silence it takes half a second. A tool that does not retry fails once after a pause.
[A narrower case](kafka-held-change-on-open-connection.md) is left.
