# Under a low read quota a backup fails, and says that no broker serves a segment

**Fixed.** A backup waits for as long as brokers send, or say to wait.

Found by an independent test of the operator's tools. At `read.rate=200KB`, a backup of 30 MB failed after 65 s.

**Cause.** Each of its 16 fetches had 60 s, including its wait for the quota.

**Fix.** Only 60 s of silence end a fetch.

**Test.** `BackupTest.aReadQuotaOnlySlowsABackup`.
