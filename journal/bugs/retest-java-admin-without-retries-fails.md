# Java's Kafka admin client with `retries=0` fails a change that follows a second's silence

**Open.** Found by an independent test of [the fix for late admin calls](peers-late-kafka-admin-call-erases-topic.md). Release 0.4 does not have it.

**How it showed.** A client created a topic every 1.5 s, and every second call failed.

**Cause.** `LateChanges` closes the connection, so that only a client that still waits sends the change again. A request does not show whether its client has retries.

| Option, on paper | Why not |
| --- | --- |
| Wait for the end of the connection, as for other clients | [A held deletion could erase a newer topic](kafka-held-change-on-open-connection.md), which is worse |
| Spare creations | A held one would bring a deleted topic back |

**What is left to try.** Refuse a change only if its topic or group has changed since the silence began.

**What to do.** Leave the admin client's retries on.

**Test.** `KafkaLateChangesTest.javasTimelyChangeAfterASilenceNeedsNoRetry` is expected to fail.
