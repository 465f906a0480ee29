# A repeated backup succeeded over a damaged file, and could not be restored

**Found by** an independent test of backups.

**How it showed.** One bit of a backup's file was flipped. The next backup exited with 0, and the restore failed.

**Cause.** What the earlier manifest listed counted as copied if its file was long enough.

**Fix.** A backup first reads every listed file from the medium, as a restore does, and copies each again from its first damage.

**Test.** `BackupTest.aRepeatedBackupCopiesAgainWhatIsDamaged`.

**Cost.** A repeated backup reads the whole folder once. The cluster does no more work. Reasoned, not measured.

**Also.** An independent test of the operator's tools found that a restore from a read-only folder failed, since the manifest was
opened for writing. It is now opened as the segments are. `BackupTest.aRestoreOnlyReadsTheBackup` shows it.
