# Voters that were restored from two runs of one backup formed one cluster with two logs

**Found by** an independent test of backups.

**How it showed.** The backup was brought up to date between two nodes' restores. After a change of leader, positions were
acknowledged twice.

**Cause.** Every restored log has the same term and index, whatever its snapshot, so Raft took them to be equal.

**Fix.** A restore's origin is a hash of its manifest, and then the first history that it draws. Logs and folders of segments
carry it, so those of another run, of another restore of the same run, and of the cluster that was backed up are all refused.
Freshly restored logs beside a used one of the same run count as lost, so a majority of them waits for an operator.

**Test.** `ForeignFolderTest.aNodeThatWasRestoredFromAnotherRunIsRefused`,
`aFolderOfTheClusterThatWasBackedUpIsRefusedByItsRestore`, `aFolderOfAnEarlierRestoreOfTheSameRunIsRefused` and
`aFreshRestoreDoesNotCarryOnFromTheFolderOfAnEarlierOne`.

**Cost.** A restored log has a new command, so all nodes must be restored and run by this release. The backup's format is
unchanged.
