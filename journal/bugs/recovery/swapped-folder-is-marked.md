# A broker marks another cluster's folder as its own, if that is swapped in while it runs

**Found by** a review of [the fix that makes a deleted mark again](../storage/deleted-files-bar-next-start.md).

**How it showed.** In the simulator, a running broker's files were replaced by another cluster's. Within 5 s the folder had this cluster's mark, so the next start did not refuse it as foreign, and could have deleted its segments.

**Cause.** The broker made its mark again wherever it was missing.

**Fix.** It does not if the folder has another mark, or a segment that this process does not know, closed or open. That can only withhold a mark, and a folder without one stops its node and loses nothing.
A folder of an older release, all of whose segments have the ids of this broker's own, is still marked. The running broker takes those for its own damaged copies in any case.

**Test.** `DeletedFilesTest.aFolderThatWasSwappedInIsNotMarkedAndStopsTheNextStart`, and `norIsOneThatHasOnlyOpenSegments`, which the first version of the fix failed.

**Cost.** None.
