# A broker whose disk had died still counted as a holder

**Found by** an independent test of storage.

**How it showed.** The device under a broker that was no voter failed every request. The node stayed up, status counted no segment short, and nothing was repaired. After one more lost disk a reader got at most 11,218 of 40,000 messages.

**Cause.** A copy counted while its node was up. The scrub took every failure to open a file for a lack of handles, and one file that failed held up the inventory, sealing and deleting of all behind it.

**Fix.** `DiskWatch` has a file of its own opened and synced every 5 s. After four failures, or 30 s of silence, the node ends its incarnation and takes no inventory until the disk works. `Repairs` now asks whether a holder's copies count, and no longer whether its node is up. The same probe tells a bad file from a bad disk: a failure that repeats while the probe passes strikes that one copy off.

Stopping the node was the first proposal. It would also take away its shards and its vote, and need an operator after a passing fault. Striking off every copy would stop the log when all holders' disks fail for a moment.

**Test.** `DiskErrorsTest.theCopiesOfADeadDiskAreMadeAgain`, `theCopiesOfADiskThatHangsAreMadeAgain`, `disksThatAllFailForAWhileCountAgainWithNothingCopied` and `aFileThatCanBeNeitherOpenedNorRenamedNorDeletedIsMadeAgain`.

**Cost.** One small sync and one thread for each broker. A failed disk still counts for about 7 s, and one that hangs for about 35 s. A process that can open no file for 2 s is treated as if its disk had failed. Reasoned, not measured. No format changes.
