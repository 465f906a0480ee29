# A held-up removal of Kafka offsets was answered once, on a busy machine

**Seen once, and not traced.** If it was carried out, it undid a later commit.

**How it showed.** `KafkaLateChangesTest.javasClientMustRepeatARemovalOfOffsetsThatCouldUndoACommit` uses real time. At a load of about 70 on 32 cores, its listener answered where it should have closed the connection. The test does not read that answer. It passed alone.

**A guess.** The group compares the commit's age with the connection's silence, and the way from the listener to the shard makes that silence seem to begin later. The test's commit follows its start by only milliseconds.
