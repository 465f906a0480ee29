# A restore succeeded for nodes that the backup does not have

**Found by** an independent test of the operator's tools.

**How it showed.** Nodes 1 to 3 had been replaced by 4 to 6 before the backup. `weft restore` for new nodes 1 to 3 succeeded and named the log that the cluster would have. That never formed, and nothing said which ids it needed.

**Cause.** A node that is no voter and holds no segment gets nothing from a backup, and nobody checked that it is a member at all.

**Fix.** Such a node must be in the backup's state. Otherwise the command writes nothing, and lists the ids.

**Test.** `BackupTest.aRestoreRefusesANodeThatTheBackupDoesNotHave`.

**Cost.** None. A node with a new id needs no restore.
