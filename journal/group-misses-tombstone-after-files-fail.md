# A group can miss a tombstone untold after a compacted topic's files have failed

**Found by** reading the code of [the archive's reads](archive-reads.md), and then reproduced in the simulator.

**How it shows.** Compaction drops a key's value and its tombstone, while the log still has both. A group begins while the object store is away, so it
reads the log, gets the value, commits and closes. The store returns, and the log is trimmed. The group's next reader reads to the end with neither
the tombstone nor an error, so the application keeps a deleted key. A reader that stays open is told.

**Cause.** A group stores its marks when it begins. One says that it reads only files up to their end, and so needs none of their dropped tombstones.
`RangeRead` takes that mark back when it turns to the log, but only the running reader learns of it.

**Options.**

| Option | Cost |
| --- | --- |
| A group with that mark waits for the files | It stalls while the store is away or a file is damaged, though the log has its messages. |
| Store the mark only up to the log's start | With no failure at all, a group that has read only files is told of a false loss after a restart and a trim |
| Remove the stored mark before, or with, the first commit of what came from the log | It changes groups' commits. A member that takes over slots must also load the marks again, since it reads them only when it opens |

**Fixed** by the first, for a group that is still below both its mark and a dropped tombstone. A failure may cost time, and never a right answer. The last would cost neither, and is far larger.
