# Segments that a transaction held during the upgrade to 0.7 counted as empty, and the disks filled

**Fixed, unless the recount has to wait.** Found by an independent test of the fix for [aborted bytes](txn-aborted-bytes-trim-acknowledged.md), which brought it. No release has it.

**How it showed.** A transaction of 80 KB was open beside 400 MB of plain messages while the nodes were upgraded. With disks of 629 MB and `retention.bytes=384MiB`, the disks filled and publishing stopped, while the log still began at 0.

**Cause.** A pinned segment began with an inexact tally of 0, and nothing corrected it. So its plain messages did not count for retention, and it was never thinned.

**Fix.** The leader [counts again](../dead-bytes.md) what earlier releases stored, and brokers then thin it.

**What stays.** That recount waits after a recovery, and for an absent standby on a trimmed log. Meanwhile those segments count as empty. No test shows that.

**Test.** `DeadBytesTest.whatFormat6StoredIsCountedAgainAndThinnedOut`.

**Cost.** One walk of the epoch log after the upgrade.
