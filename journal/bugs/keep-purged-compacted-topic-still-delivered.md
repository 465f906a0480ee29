# A compacted topic that Kafka's `DeleteRecords` had emptied was still delivered to Weft's readers

**Fixed.** Found by an independent test of retention and compaction.

**How it showed.** A topic had three partitions, `cleanup.policy=compact,delete` and a day's `min.compaction.lag.ms`. 45 s after a deletion of all its records had succeeded, a new `weft read` got 200 of the 300. Release 0.5 does not have it.
A deletion in only some partitions also returned before it held for Weft's readers, and if compaction had stopped it never did.

**Cause.** Each floor lay just after its partition's last record, so even a whole purge gave uneven floors. Those [reach Weft's readers](../one-history.md) only after a cleaning, which the lag held back.

**Fix.** An emptied partition's floor goes to the log's end, which hides the same records. So a purge gives floors that all lie beyond its records, also when each listener gets its own partitions.
And a deletion is answered only when its floors reach Weft's readers. If they do not within the request's timeout, those partitions get `REQUEST_TIMED_OUT`, and so does a repeat. A request with a timeout of 0 asks not to wait.

| Option | Why not |
| --- | --- |
| Raise the topic's common floor if all partitions are emptied | A client sends one request to each leader, at once, and none sees the others' floors |
| Clean at once, whatever the lag | It would drop records of other partitions that the lag promises to keep |
| A cleaning that only flags | It would end the timeouts under a lag. But cleanings take the flagged part for clean, so they need a second mark. It has not been built |

**Test.** `RecordDeletionTest.emptyingACompactedTopicDoesNotWaitForItsLag`, `aDeletionInOnePartitionOfACompactedTopicHoldsForWeftsReadersWhenItReturns` and `itFailsWhileTheLagHoldsThatUp`.

**Cost.** A deletion in some partitions of a compacted topic takes as long as a copy and a cleaning. On three busy nodes, in one run each, that was 0.5 s if the records had been copied, 4.2 and 4.4 s if 300 were new, and 7.1 s with 90,000.
Most of the 4 s is the wait for the next copy, which a waiting deletion does not hurry. Under a lag it times out, though Kafka's consumers no longer get the records.

**What remains.** A reader that names no topic reads the log itself, and gets hidden messages until a trim, as the manual says.
