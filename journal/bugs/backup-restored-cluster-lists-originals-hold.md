# A cluster that is restored from a backup of 0.4 lists the original's hold as its own

**Fixed.** A restore forgets the backups of either format. No release had this bug.

Found by reading the code. The status showed a hold that kept nothing of the backup that it named.

**Cause.** The restore ended the holds of format 5, and the upgrade then made one of format 4's.

**Fix.** The first entry of a restored log says that it forgets them. That of 0.4 does not, so old logs are replayed as they were.

**Test.** `StoredArchiveTest.theHoldOfAnEarlierReleaseStaysWithTheOriginal`.

**Cost and limits.** A cluster that 0.4 itself restored still shows it, for a week after the upgrade.
