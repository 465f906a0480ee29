# A Python program with a busy member in a task never exited

**Fixed.** Found by an independent test that followed users' reports of other systems.

**Cause.** `asyncio.run` cancels every task, also the client's own that stores commits. That ended without a word, and leaving the member waited for its answer.

**Fix.** If the task that reads a member's stream or stores its commits is cancelled, the stream ends, which wakes all who wait.

**Test.** `test_a_member_leaves_when_all_tasks_are_cancelled`.

**Cost.** A commit that was in flight may not be stored, so its messages can come again.
