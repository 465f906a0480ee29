# Removing the node with the largest retention deleted messages early

**Found by** a review of the cluster's settings.

**How it showed.** Three files said `retention.time=20s` and one `1h`, so the cluster kept an hour. When that node was drained and removed, all older than 20 s was trimmed.
The expiries of groups and publishers could fall in the same way.

**Cause.** A value changes when all files agree on another. That was checked after every removal and every report, though nobody had changed a file.

**Fix.** A value falls only when the report that completes the agreement changes that node's own line. A removal, a dropped role or a new node can only raise it.
So a fall always follows an edit. It could hurt an operator who lowers a value by replacing every node, or who removes the last node instead of editing its file.
Then more is kept than was meant, `weft status` names the files that have no effect, and `weft admin settings` sets the value.

**Test.** `EarlyDeletionTest.removingTheNodeWithTheLargestLimitDeletesNothing`.

**Cost.** It needs format 3, since all voters must decide alike.
