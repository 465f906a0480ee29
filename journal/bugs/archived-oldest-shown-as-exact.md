# A group was shown to wait at exactly a message of another topic

Found by the product simulation, before any release had this.

**How it showed.** A group of one topic stood at 0, and was shown to wait at position 0, where the log had another topic's message.

**Cause.** In the archive, the index may name a position before a topic's first message. The answer was called exact if that position's time was, and the epochs that have the time outlast a trim for a while.

A search of a whole topic also ignores the floors of single partitions, and so named a deleted message as exact.

**Fix.** The index itself marks a first message's place as a bound if it lies below the brokers' disks. An answer is exact only if the index has vouched for it, and no partition's floor lies above it.

**A wrong guess.** The first fix compared the position with the log's start. But if the archive has the whole log, that start stays put while the disks are trimmed.

**Test.** `BehindInArchiveTest`: `aPlaceFromFilesIsNotCalledExactJustAfterATrim`, `norJustAfterTheDisksAreTrimmed` and `aMessageBelowItsPartitionsFloorIsNotCalledExact`.

**Cost.** None.
