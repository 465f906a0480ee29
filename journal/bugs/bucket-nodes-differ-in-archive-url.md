# A node with another archive.url joins unnoticed, and tells readers that whole files are missing

**Fixed.** A node uses its store only if it has the cluster's URL.

Found by an independent test of object storage. Two of six readers ended with "is missing", though the bucket was whole.

**Cause.** Reads used the node's own setting unchecked.

**Fix.** They now fail as unavailable there, so readers turn to another node.

**Test.** `StoreFaultsTest.aNodeWithAnotherUrlTellsNoReaderThatFilesAreMissing`.
