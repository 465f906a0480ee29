# A plan says that the log has a lost file's messages, though an earlier recovery gave them up

**Fixed.** The plan names the topic and the range, and readers are told.

Found by an independent test of the archive's recovery. After two losses of objects a compacted topic was empty, and no plan had said so.

**Cause.** The topic was copied again from a hole in the whole log's files.

**Fix.** The root remembers those holes, and what a topic loses in one is named.

**Test.** `ArchiveLossTest.aFileThatIsLostInAHoleOfTheLogIsNamedAndItsReadersAreTold`.
