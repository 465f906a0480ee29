# With an object store, a backup says that its log begins later than it does

**Fixed.** It gives the log's start.

Found by an independent test of object storage. It printed "from 717 to 1000" for a log from 0, and so did the restore.

**Cause.** The snapshot had the first position on the brokers' disks.

**Fix.** It has the log's.

**Test.** `BackupHoldsTest.aBackupTellsWhereTheLogBeginsAndNotTheBrokersDisks`.
