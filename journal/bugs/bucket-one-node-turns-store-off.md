# Before the first file is stored, one node without `archive.url` can turn the bucket off, and the log is trimmed

**Fixed.** Giving a store up takes most nodes, as choosing one does.

Suspected by an independent test of object storage. `retention.bytes` deleted messages that were waiting for the store.

**Cause.** The store was given up as soon as no node that named it was up.

**Fix.** It stays until most sequencers and archivers name another, or none.

**Test.** `StoreFaultsTest.oneNodeDoesNotTakeAwayAStoreThatHasNoFileYet`.
