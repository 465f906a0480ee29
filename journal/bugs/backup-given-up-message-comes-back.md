# A message that a recovery gave up is still read by key, still wins conflicts, and comes back after a trim

**Fixed.** All readers of a topic agree with the plan, before and after a trim.

Found by an independent test of backup and recovery. A read of the topic passed over position 0, a read of its key returned it, and after a trim both did.

**Cause.** The plan counts a position as lost without asking whether a file has it, and the file stays as it is.

**Fix.** If the lost positions are the log's first, the log begins after them, and topics keep what their files have. Any other given-up position leaves the files too: they are cut there, and the rest is copied again. [The journal](../losses-as-ranges.md) has the options.

**Test.** `ArchiveLossTest.aTrimDoesNotChangeWhatARecoveryLeftOfAKeptTopic`, and `EachLossTest.eachSegment`.

In the second case the file had the message's last copy. That [now goes back into the log](recovery-gives-up-what-a-file-still-has.md).
