# A node added with the settings that `weft admin add` prints stops Kafka's consumers of archived topics

**Fixed.** `weft admin add` prints the store's settings.

Found by an independent test of the manual. 3 of 24 topics could not be read.

**Cause.** It printed neither `archive.url` nor `archive.endpoint`.

**Fix.** It prints both, from the leader's own. Printing only the URL was tried and undone: without the endpoint, the node looks for the bucket at Amazon.

**Test.** `StoreFaultsTest.theStatusHasTheStoresSettingsForANewNode`.

**Cost and limits.** A node that is started without them [still stops consumers](crash-one-node-cut-from-store-stops-kafka.md).
