# A Kafka admin call that the network holds up can undo later changes, unless its client is Java's or has closed the connection

**Open.** It is what [the fix for late admin calls](peers-late-kafka-admin-call-erases-topic.md) left.

**Cause.** A held request and a timely one on an idle connection are the same bytes. Only Java's client tries again, so refusing both would fail the others in plain use.

Two more gaps follow from the code, and have not been staged. A listener can pause in the one round trip between its last check and learning the revision.
And a held commit can bring back a group that was deleted through another listener or by Weft's tools, if its coordinator does not hold it then.

**What is left to try.** Refuse a change only if its topic has changed since the silence began. Check the connection after the revision is learned.

**What to do.** Delete and change topics with Java's tools or Weft's.

**Test.** `KafkaLateChangesTest.aHeldDeletionOnAConnectionThatStaysOpenSparesANewerTopic` is expected to fail.
