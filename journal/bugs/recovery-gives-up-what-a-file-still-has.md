# A recovery gives up a message that a kept topic's file still has

**Open.** Found by reading the code. The plan names the positions, and all readers agree afterwards.

**What to do.** Use an object store, which has the whole log.

**Cause.** It takes the loss of every copy of a batch that is not among the brokers' first, with no object store. The topic's files are then cut there and copied again, since readers of the log could not get that message.

**What a fix needs.** The index, Kafka's listeners and readers of several topics would have to fill holes on the brokers' disks from files. [The options](../losses-as-ranges.md#a-position-that-the-log-has-lost-and-a-topics-file-still-has) were weighed, and none has been built.

**Test.** `ArchiveLossTest.aMessageThatOnlyItsTopicsFileHasIsKept` is expected to fail.
