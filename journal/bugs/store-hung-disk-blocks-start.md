# A broker with several disks never started while one of them hung, and did not say why

**Fixed.** An independent test of disk faults found it.

**How it showed.** After 75 s it had not joined, did not answer `/health`, and had logged nothing.

**Cause.** The folder was synced, locked and listed before its calls got their time limit.

**Fix.** `DataFolder` makes those calls within the limit too. It holds for each call, since one for the whole start would shut out a sound disk with many files.

**Tests.** `FailingFoldersTest`.

**Cost.** A start waits 20 s for each hung disk.
