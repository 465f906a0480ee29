# An archiver with another archive.endpoint puts the log in another store, and the brokers then delete it

**Fixed.** An archiver first finds one of the cluster's objects in its store.

Found by an independent test of object storage. After the node was mended, 50 of 100 messages were missing.

**Cause.** Only URLs were compared, and the writer itself read its file back.

**Fix.** A job is given the names of up to eight listed objects. If its store has none, it fails, and the leader passes over that node for a minute. While nothing is listed, only one job stores at a time.

**Test.** `StoreFaultsTest.anArchiverWithAnotherEndpointStoresNothing`.

**Cost and limits.** The store that gets the first file of an empty archive is the cluster's, even if it is the wrong one. Readers on a node with another endpoint are still told that files are missing.
