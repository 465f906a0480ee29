# A voter whose folder was deleted sometimes stopped, and gave no cause

**Found by** two independent tests.

**How it showed.** A running voter whose `root/` was deleted [should write its log again](../storage/unopenable-root-log-counts-as-intact.md). Sometimes it stopped with "cannot use the root's log:" and a path.

**Cause.** Lengthening the spare opens it, and lengthening the log asks for the folder's free space. Both fail without the folder, and could come before the check that reads the log back.
The JDK's message for a missing file is only its path.

**Fix.** Neither file grows ahead of need while the folder is gone, so the check or the next snapshot writes the log again, as in the other runs.
If the folder goes while a new log is being written, the voter still stops, since that log cannot get its name and an older one may be left. It now says that the file was deleted.

**Test.** `FailingVoterDiskTest.aVoterWhoseFolderIsDeletedWritesItsLogAgain` and `aVoterWhoseNewLogIsDeletedBeforeItIsNamedStopsAndSaysSo`.

**Cost.** None.
