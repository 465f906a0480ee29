# Just after the seek that follows a trim, a commit of earlier work succeeds and stores nothing

**Found by** an independent test of the fixes, in a recorded history.

**How it showed.** A member had work in hand, met a trim and called `seek(e.start())`. It then committed that work's position, and the next owner got 258 of those messages again. Nothing is skipped.
Release 0.2 throws `IllegalArgumentException` there.

**Cause.** [That seek](trim-seek-skips-dropped-work.md) begins every slot again, and a position counts for such a slot only once reading has got that far again.

**Open.** No fix has been built. The position could count for slots that the member has held all along.

**Test.** `ChosenCommitTest.aCommitJustAfterThatSeekCountsForKeysHeldAllAlong`, which is expected to fail.
