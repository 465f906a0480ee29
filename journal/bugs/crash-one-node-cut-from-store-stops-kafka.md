# One node that cannot reach the object store stops Kafka's consumers of archived records, and status shows nothing

**Fixed.** Such a node reads objects through another.

Found by an independent test of crashes. Kafka's consumer got nothing in 75 s, while Weft's reader got all.

**Cause.** A topic's indexer read files only through its own node's store.

**Fix.** [Relayed reads](../store-away.md). The node logs a warning.

**Test.** `KafkaArchiveFaultsTest.oneNodeThatCannotReachTheStoreStopsNoConsumer` and `oneNodeWithoutTheStoresSettingsStopsNoConsumer`.

**Cost and limits.** While the store is away for all, each failed read is tried on up to five nodes. The status does not name a node that reads through others.
