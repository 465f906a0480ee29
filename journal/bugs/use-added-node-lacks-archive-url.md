# A node added with the settings that `weft admin add` prints stops Kafka's consumers of archived topics

**Open.** The node has no store, and its indexer asks no other node.

Found by an independent test of the manual. 3 of 24 topics could not be read.

**Cause.** `weft admin add` prints neither of the store's settings.

**What a fix needs.** Both settings in its output. Printing only the URL was tried and undone: without the endpoint, the node looks for the bucket at Amazon.

**Test.** `KafkaArchiveFaultsTest.oneNodeWithoutTheStoresSettingsStopsNoConsumer`, which is expected to fail.
