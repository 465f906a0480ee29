# A standalone Java consumer's last `commitAsync` is dropped once a member has joined and left its group

**Fixed.** Found by an independent test of [the fix for late resets](kafka-late-reset-undoes-commits.md), which had caused it.

**How it showed.** A member committed another topic and left. The standalone consumer's next commit closed its connection, and `commitAsync` does not try again.

**Cause.** Any commit of the group made an older connection's requests look late, whatever their partitions.

**Fix.** A request is not late for partitions that its own connection has set last.

**Test.** `KafkaLateRequestsTest.aMemberOnAnotherTopicDoesNotMakeAStandaloneConsumersCommitLate` fails without the fix.

**Cost.** Such a commit is still refused once if another connection set that partition last, or the coordinator has [loaded the group anew](kafka-sweep-refuses-standalone-commit.md). It then looks just like a late reset.
