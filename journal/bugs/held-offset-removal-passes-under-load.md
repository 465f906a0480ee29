# A held-up removal of Kafka offsets was answered on a busy machine

**Seen twice, and not traced.** If it was carried out, it undid a later commit.

**How it showed.** `KafkaLateChangesTest.javasClientMustRepeatARemovalOfOffsetsThatCouldUndoACommit` uses real time. At loads of 70 to 100 on 32 cores, its listener answered where it should have closed the connection. The test does not read that answer. It passed alone.

**What is ruled out.** The connection's silence and the commit are timed by one listener, and the silence is noted before the answer leaves. The answer may have been a harmless error, such as a change of coordinator.
