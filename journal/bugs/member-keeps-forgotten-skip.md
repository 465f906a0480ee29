# A running member went on skipping a message after its group had committed past it

**Found by** [an independent test of readers and groups](../check-of-readers-0.6.md).

**How it showed.** An operator skipped two of five messages. The member read the others, committed, and sought back. Its replay had three messages, while a new member's had all five.

**Cause.** Members hear of skips only with an assignment. The commit that ended a skip brought none.

**Fix.** That commit raises the generation, as the skip did. So members hear of both with their next heartbeat.
A replay that began sooner still left the message out in 0.6. Now a member that seeks back over a skipped position delivers nothing until it has taken the news of a heartbeat that was sent after the seek. That costs such a seek up to 250 ms.

**Test.** `PoisonMessageTest.aRunningMemberForgetsASkipWhenItsGroupDoes`, with and without a wait before the seek.
