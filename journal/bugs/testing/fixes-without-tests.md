# Three fixes had no test

**Found by** a reading of the journal and the history.

**How it showed.** 5e6c568, 4dbf19e and e732125 changed the product and added no test.

**Cause.** They were made last, from failures of the audit or by reading.

**Fix.** Each has one now. Each test was seen to fail with its fix taken out.

**Test.**

| Fix | Test |
| --- | --- |
| 5e6c568: short fetches do not starve long ones | `CatchUpQueueTest` |
| 5e6c568: a repair does not wait behind readers | `OverloadedReadersTest.aRepairDoesNotWaitBehindReaders` |
| 4dbf19e: a lost append is sent again soon | `StarvedVotersTest.aRestartedVoterIsSeatedSoonHoweverLongTheElectionTimeoutIs` |
| e732125: a Kafka scan outlives a failed allocation | `ScanTest` |

**Cost.** None.
