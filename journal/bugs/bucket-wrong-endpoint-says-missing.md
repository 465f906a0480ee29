# Readers on a node with a wrong `archive.endpoint` are told that files are missing

**Fixed.** That node reads them through another.

Found by reading the code. The error told the reader to go on from a later position, though the bucket was whole.

**Cause.** Only archivers checked that their store was the cluster's.

**Fix.** [Relayed reads](../store-away.md).

**Test.** `StoreFaultsTest.aNodeWithAnotherEndpointTellsNoReaderThatFilesAreMissing`.

**Cost and limits.** If most nodes have the wrong endpoint, and none of the four that one asks has the right one, it still says so. During an upgrade nothing is relayed.
