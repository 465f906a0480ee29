# A member's commit, or the deletion of a name, was called refused after it had been stored

**Found by** a review of the fixes.

**How it showed.** In the simulator, a commit was stored and its answer lost. The group then dropped the member, and `commit()` failed as `FENCED`. A deletion of a name failed as `DENIED` in the same way, once another user had taken the name.

**Cause.** Only guarded changes kept track of unanswered copies. A node also repeated a commit by itself, so the client could not know of that copy.

**Fix.** Both fail as `UNREACHABLE` then, with the refusal in the message. A request says whether it leaves such a doubt (`Request.leavesDoubt`), and no node repeats one that does.

**Test.** `LostAnswersTest.norIsAMembersCommit` and `norIsTheDeletionOfAName`.

**Cost.** A stale commit whose first attempt went unanswered fails as `UNREACHABLE`, and not as `FENCED`. The next poll rejoins either way. It needs a new client.
