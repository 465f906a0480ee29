# A message that a recovery gave up is still read by key, still wins conflicts, and comes back after a trim

**Open.** A kept topic's files still serve positions that the log has given up.

Found by an independent test of backup and recovery. A read of the topic passed over position 0, a read of its key returned it, and after a trim both did.

**Cause.** The plan counts a position as lost without asking whether a file has it, and the file stays as it is.

**What a fix needs.** One answer on all paths. Hiding the message in the file would destroy its last copy, so readers of the log should get it from there.

**Test.** `ArchiveLossTest.aTrimDoesNotChangeWhatARecoveryLeftOfAKeptTopic`, which is expected to fail.
