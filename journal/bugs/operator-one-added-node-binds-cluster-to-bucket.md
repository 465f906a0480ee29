# One added node with an archive.url binds the cluster to that bucket for good

**Fixed.** A store becomes the cluster's only once most of its sequencers and archivers name it.

Found by an independent test of the operator's tools. After the node was removed, a compacted topic could not be read, and retention stopped.

**Cause.** The root took the first URL that any node named.

**Fix.** It counts the nodes that name it, against all that could.

**Test.** `StoreFaultsTest.oneAddedNodeDoesNotGiveTheClusterAStore`.

**Cost and limits.** When a store is turned on one node at a time, archiving begins halfway through.
