# While the store is away, readers of a compacted topic or of one key hang although the brokers have the whole log

**Fixed.** A read whose files cannot be listed turns to the brokers.

Found by an independent test of object storage. Readers of a compacted topic and of one key got nothing in 45 s.

**Cause.** Only a successful listing told a read that the brokers had its position, and listing needs pages from the store.

**Fix.** The read then takes the bounds from the root alone, and goes the way of one whose files are unreadable.

**Test.** `StoreFaultsTest.readersOfWhatTheBrokersHaveNeedNoPageOfTheManifest`.
