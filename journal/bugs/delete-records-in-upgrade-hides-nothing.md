# During an upgrade, `DeleteRecords` below a forced trim's loss succeeded and hid nothing

**Fixed.** Found by reading the code. It is what [an earlier fix](readers-delete-records-leaves-older-files.md) left.

**How it showed.** A kept topic had files from before a forced trim's loss. A deletion among them succeeded, and Weft's readers still got the records. After the upgrade, so would Kafka's consumers.

**Cause.** Before format 5 the index does not search those files, so the listener had no position for a floor. It took the records for gone.

**Fix.** That partition gets `REQUEST_TIMED_OUT`, which clients retry, unless its floor already hides all below its earliest offset.

**Test.** `RecordDeletionTest.duringAnUpgradeACutAmongThoseFilesFailsUnlessTheyAreHidden`.

**Cost.** The listener cannot tell whether there are such files. So until the upgrade has ended, a cut below the earliest offset also fails for a topic that was trimmed before it was kept.

That test went in 0.6, [which serves no cluster of format 4](../refusing-0.3-and-0.4.md).
