# While the log was stopped for a rollback, brokers cut and deleted acknowledged messages

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The brokers found a rollback and stopped, and their supervisor started them again. When the voters got their latest disks back, as status advised, 600 of 900 messages had no copy.

**Cause.** The stop refused only new messages. The old root went on to close segments at the lengths that it remembered, and to give up others. A broker with no forgotten segment started, and obeyed.

**Fix.** A broker that saw what the root has forgotten [refuses to start](rollback-unseen-by-running-brokers.md). Any other waits while the log is stopped, and one that runs already seals and deletes nothing.

**Test.** `RecentRollbackTest.brokersThatWereDownStopTheLogAndCutNothing` and `aBrokerThatCannotTellTouchesNothingWhileTheLogIsStopped`.

**Cost.** A broker that starts while the log is stopped serves no reads until an operator has acted.

**Tried and failed.** Only holding back sealing and deleting. The broker then stored checkpoints for the old root, and stopped the log again under the latest disks.
