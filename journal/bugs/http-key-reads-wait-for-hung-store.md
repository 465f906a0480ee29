# While the object store hangs, conditions and reads of one key stall, although the brokers have the whole log

**Fixed.** A read that the brokers can serve waits for a silent store for one second.

Found by an independent test of HTTP. A read of one key took 24 s, and conditional publishes timed out.

**Cause.** Reads turned to the log only once the store's requests had failed.

**Fix.** `StoreSilence` ends the wait once the store has answered no request at all for a second. A limit on the read itself would also have sent large reads of a healthy store to the log.

**Test.** `StoreFaultsTest.aReadOfOneKeyOnTheBrokersDoesNotWaitForAStoreThatHangs`.
