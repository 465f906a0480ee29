# A voter whose folder was deleted counts as healthy

**Found by** an independent test of storage.

**How it showed.** A running voter's `root/` was deleted. For 50 s or more it acknowledged entries into the unlinked file, and status counted on it.

**Cause.** The check that reads the log back took an error in listing the folder or opening the file for an intact log.

**Fix.** Such a log counts as unreadable. It is written again from memory, in a folder that is made again if need be, and if that fails the node stops.
Writing a good log again loses nothing, so the rule is safe whatever the error was. Until the check, at most 20 s later, the disk counts as one of the f, as for any damage that has not been found yet.

**Test.** `FailingVoterDiskTest.aLogThatCannotBeOpenedIsWrittenAgain`.

**Cost.** A voter that has no file descriptor left at the check, and still none for the new file, stops then. It used to stop only if it had none at its next snapshot.
