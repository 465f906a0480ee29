# A recovery gives up a message that a kept topic's file still has

**Fixed.** The recovery puts such messages back into the log, at their positions.

Found by reading the code. The plan named the positions, and the file was then deleted.

**Cause.** It took the loss of every copy of a batch that is not among the brokers' first, and that no object store has. The topic's files were cut there and copied again, since readers of the log could not get that message.

**Fix.** The leader builds new batches from the files, and index servers fill the holes with them. So no reader needs a rule of its own. [The journal](../substitutes.md) has the options.

**Test.** `SubstitutesTest`, and `ArchiveLossTest.aMessageThatOnlyItsTopicsFileHasIsKept`. `aLostFileIsCopiedAgainWithoutWhatTheLogGivesUp` had required the loss. It now loses the message's file too, and `aLostFileAndLaterLostBatchesMakeUpForEachOther` has its old case.

**Cost and limits.** The recovery reads those files twice, and needs room on f+1 brokers for the messages. They [count for `retention.bytes`](third-substitutes-make-retention-trim-log.md).
The log holds up to 524,288 such batches. The plan names any further ones as given up.
