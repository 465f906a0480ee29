# A lower value that comes with replaced nodes is not taken

**Found by** an independent test of [the fix for removals](removed-node-lowers-retention.md), on real processes.

**How it showed.** Brokers with `retention.bytes=1GB` were replaced by ones with 20MB. The cluster kept 1GB, also after they had all restarted. Release 0.2 takes 20MB.

**Cause.** A value falls only when a node's file has changed to it.

**Kept as a cost.** To the root, these restarts look like those after the node with the right value has been removed, and taking the value then deletes messages early. A disk that fills loses nothing.
`weft admin settings` lists the nodes whose files differ, and sets the value. The changelog has the step.

**Test.** `EarlyDeletionTest.removingTheNodeWithTheLargestLimitDeletesNothing` shows the rule.
