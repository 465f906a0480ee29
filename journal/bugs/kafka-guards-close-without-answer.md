# A join after its group's deletion, and a commit after a listener's stall, lost their connections unanswered

**Fixed.** Found by two tests on a busy machine, as an end of file. Real clients connected again and went on.

**Cause.** Both met a guard against [late commits](peers-late-commit-revives-deleted-group.md), which closed the connection before it answered.
`KafkaRefusalsTest` joined on a connection that was idle during a deletion, and that had taken over 200 ms. `KafkaOutageTest` committed on a new connection, most likely just after the control loop had stood for a second. Its log did not keep that.

**Fix.** Both are still refused, as `NOT_COORDINATOR`. A join keeps its connection, since nothing late can be behind it. The commit's connection closes after the answer, and nothing behind it is read.

**Test.** `KafkaLateChangesTest.aJoinThatMayPrecedeItsGroupsDeletionIsRepeatedOnItsConnection` and `aCommitThatLayInAPausedListenerIsRefusedBeforeItsConnectionCloses`.

**Cost.** None.
