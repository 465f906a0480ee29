# Java's Kafka admin client with `retries=0` fails a change on a connection that was idle while its topic or group changed

**Open.** Found by an independent test of [the fix for late admin calls](peers-late-kafka-admin-call-erases-topic.md), and narrowed since. Release 0.4 does not have it.

**How it showed.** A client created a topic every 1.5 s, and every second call failed.

**Cause.** `LateChanges` closed the connection after any silence, so that only a client that still waits sends the change again. A request does not show whether its client has retries.

**What is fixed.** [The connection is closed](../kafka-late-changes.md) only if the call could undo a change that was made during the silence. Otherwise it waits half a second, as other clients' calls do.
With release 0.6, in 29 calls of a real client 1.5 s apart, three failed: two changes of a topic that it had deleted and created over another connection, and the deletion of another client's new topic.

**What remains.** Those calls, and after any silence a deletion of records up to the offset -1 or of one of Weft's own groups. Making them would let [a held call](kafka-held-change-on-open-connection.md) of a client with retries lose data.

**What to do.** Leave the admin client's retries on.

**Test.** `KafkaLateChangesTest.javasTimelyChangeAfterASilenceNeedsNoRetry` passes, and `norDoesItsDeletionOfATopicThatWasCreatedMeanwhile` is expected to fail.
