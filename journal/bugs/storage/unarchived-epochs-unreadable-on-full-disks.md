# Messages from just before the disks filled could be neither read nor trimmed

**Found by** the forerunner of `TrimTest.fullDisksAreTrimmedAndNothingIsForgotten`, once retention trimmed in steps and so read old positions.

**How it showed.** In the simulator the disks filled right after 80,000 messages. A read from position 1,006 waited for ever, and so did the trim that needed it.

**Cause.** An index server drops old epochs from its window, and finds them in the archive later. It stops dropping once the root says that the archive has no room.
Epochs that it had dropped before that, and that were not archived yet, were only in the root's state. The archive waited for a trim, and the trim for them.

**Fix.** During such a shortage, an index server asks the root for epochs that are in neither place (`UnarchivedEpochs`). They are committed, so any copy is right.

**Test.** The same.

**Cost.** About half a MiB at an index server. It needs format 3, before which no trim waits on full disks.
