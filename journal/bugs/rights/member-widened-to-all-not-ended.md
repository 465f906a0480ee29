# A member whose rights were widened to all topics went on, and its group later skipped a topic

**Found by** an independent test of the fixes.

**How it showed.** A standby's user went from one topic to all between two heartbeats. The standby took over and read a second topic. When the user was later narrowed and widened again,
the group passed that topic's messages in between with no refusal.

**Cause.** [The check of a member's rights](standby-with-changed-rights-skips-topic.md) was made only for limited users. So the group still had the narrow rights on record, and saw no change at the next join.

**Fix.** From format 3 on, nodes pass on every member's heartbeats and commits with its present rights. A join notes the same number, so only a member that names no topics and whose rights have changed is refused.

**Test.** `ChangedRightsTest.oneThatMayNowReadAllTopicsEndsToo`.

**Cost.** Such a member ends with `DENIED`, and must be opened again. Each heartbeat and commit between nodes carries one more number.
`LostAnswersTest.norIsAMembersCommit` picks the frames to drop by their type, and now knows these two requests as well.
