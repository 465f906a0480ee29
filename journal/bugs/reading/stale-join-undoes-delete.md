# A paused node brought a deleted group back, and its next reader skipped messages

**Found by** an independent test of readers.

**How it showed.** A reader joined `fromEnd()` while its node was paused, left, and the group was deleted. The node woke, the group was back at the old
start, and a reader with `fromStart()` got 0 of 100 messages.

**Cause.** A shard took any join of a member that it did not have.

**Fix.** A join names a revision of its bucket, and is turned away if its member has left since, or the group has been reset or deleted. Commits and other
members do not count, so [a busy group starves nobody](../publishing/far-client-starved.md). That mark is not stored: a checkpoint's revision of the group's last change is a safe bound for it.
For an old client the node learns the revision, and goes on only if the client has not hung up by then.

Deleting a missing group is now recorded too, so it stops an earlier join, reset or commit that timed out. The record names no real group, since a second
deletion would otherwise raise a deleted group's fence again.

**Test.** `LateCopiesTest`, "a join, then the group's deletion", and `LostAnswersTest.deletingAMissingGroupStopsAnEarlierReset`.

**Cost.** Reasoned, not measured: a join takes two round trips and two commits in place of one. `JoinAt` is a new request, which nodes pass on from format 3 on.
No stored format changes.
