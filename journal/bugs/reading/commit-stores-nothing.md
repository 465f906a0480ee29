# Commits succeeded and stored nothing for keys that had just been gained

**Found by** an independent test of readers and groups.

**How it showed.** A member committed each of 100 messages of a key that it had taken over. The lag stayed at 100, and the next member got them all again.

**Cause.** The stretch that the member had only moved over, while it was another's, was kept as a pass. Prompt commits were taken for late ones of that pass.

**Fix.** Beyond its last message, a pass claims only the values that `position()` returned. See [the idle member's commit](idle-position-commit-skips.md).

**Test.** `ChosenCommitTest.aPromptCommitCounts`, and `MemberModelTest.orderlyMembersSeeEachMessageOnce`, which the old code failed for all 12 seeds.

**Cost.** A prompt commit whose position `position()` had also returned before the keys came, and that has not been committed past, still counts for the earlier keys only. The next commit of another position stores the rest. It needs a new client.
