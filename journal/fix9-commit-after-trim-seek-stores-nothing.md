# Just after the seek that follows a trim, a commit of earlier work succeeded and stored nothing

**Found by** an independent test of the fixes, in a recorded history.

**How it showed.** A member had work in hand, met a trim and called `seek(e.start())`. It then committed that work's position, and the next owner got 258 of those messages again. Nothing was skipped.
Release 0.2 throws `IllegalArgumentException` there.

**Cause.** [That seek](trim-seek-skips-dropped-work.md) began every slot again, like a rewind. A position counted for such a slot only once the current pass had got that far, and the commit succeeded either way.
The same silence followed a rewind, a rewind and then a rebalance, and the return of slots that had all been lost.

**Fix.** The seek after a trim is no rewind (`Share.resume`): it reads uncommitted messages again, and earlier positions count as if it had not happened. That is right whichever pass a position is from. If it is from before
the seek, the application says that the work is done. If it is from after it, all of the slot's uncommitted messages below it have been handed over again.

A slot that was sought, or has come back, is left out of a commit until some pass since then has reached the position. If that leaves no slot, the commit fails as in release 0.2: with `IllegalArgumentException`
after a seek of all slots, and otherwise as `FENCED`.

**Test.** `ChosenCommitTest.aCommitJustAfterThatSeekCountsForKeysHeldAllAlong`, and the four tests after it.

**Cost.** An application that drops its work at a trim must not commit that work's positions. It needs a new client.

**Open.** A position that was given both before and after slots began again still counts as the first, [since the two cannot be told apart](leads-idle-position-commit-skips.md).
Its commit succeeds and stores nothing for the slots that were gained in between. Messages come again, and none is skipped.

A later recorded history showed it on real processes. A member was handed position 28,103, gained 42 slots, met a trim, dropped its work and was handed 28,103 again.
It committed 28,104, which was stored for its earlier slots alone. Seven of the gained slots then moved, and their next owner got messages below that position again.

`ChosenCommitTest.aCommitOfAPositionThatWasGivenTwiceStoresTheKeysGainedBetweenOrFails` is expected to fail. It makes the same calls as `aLateCommitAfterTheSeekThatFollowsATrimDoesNotCountForKeysGainedSince`,
in which storing those slots would skip messages. So only a commit that names more than a position can store the right thing in both. Failing such a commit was rejected:
a loop that commits each message would be thrown out of its poll's list, and its next commit would pass the rest.
