# The manual's loop with `commitAsync` lost most commits, and a join then repeated thousands of messages

**Found by** an independent test of readers and groups.

**How it showed.** At 2,000 messages a second, most commits failed as `FULL`. A join repeated 6,982 of 40,000 messages.

**Cause.** Commits went out one at a time and were never merged. At 4,096 the newest was refused, and so were the release and the leave.

**Fix.** `Steps` lets a commit take the place of the waiting one if both have the same member, generation and slots, and answers both callers. Nothing is refused for want of room.

**Test.** `MemberLifeTest.aCommitForEachMessageOfABacklog`, `MemberModelTest.orderlyMembersSeeEachMessageOnce`.

**Cost.** Each unanswered commit holds its future for up to 15 s. It needs a new client.
