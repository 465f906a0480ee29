# One node that cannot reach the object store stops Kafka's consumers of archived records, and status shows nothing

**Open.** A topic's indexer reads files only through its own node.

Found by an independent test of crashes. Kafka's consumer got nothing in 75 s, while Weft's reader got all.

**Cause.** Nothing tries another node, or moves the shard.

**What a fix needs.** Lookups in files through another node's archive service.

**Test.** `KafkaArchiveFaultsTest.oneNodeThatCannotReachTheStoreStopsNoConsumer` and `oneNodeWithoutTheStoresSettingsStopsNoConsumer`, which are expected to fail.
