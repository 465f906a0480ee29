# A clone of an idle cluster's whole machines, at the same addresses, deleted that cluster's objects

It was what remained of [an unnoticed copy](bucket-unnoticed-copy-deletes-objects.md). The clone deleted the shared objects as it trimmed or compacted.

**Cause.** Weft deleted unless it noticed a copy. A clone's disks, inodes, addresses and bucket are exactly those of a cluster that has crashed, so no further detector could end this.

**What was tried.** In [idle-pulses.patch](../alternatives/idle-pulses.patch), an idle cluster stores a small object every 20 s, which the clone's first survey finds. It needs no operator, and its tests passed.
But it misses an original that is stopped, and a clone that starts within 20 s of its snapshot.

**Fix.** A start from disks proves no ownership. If the root knows the process of no running voter, it holds all that is listed, as after a move, and the files of jobs that were running. The comparison of addresses and inodes is gone.
A restore is exempt, since it never deletes the original's objects. A first sketch without that failed three of 101 tests of the archive, backups and recovery, which expect no hold after a restore or a restart.

**A wrong guess.** At first only the leader's own process counted. But a voter that crashes can be elected before it has reported, and a seed of `ArchiveModelTest` then kept its objects for good.
Now voters report to every leader. An unknown leader sweeps nothing until a known voter has reported, or all have turned out new or silent.

The hold of interrupted jobs was to go too. It stays, because the root's old logs must replay as they did.

**Cost.** After a power cut, older objects stay until `weft admin release`. The status and the alert `WeftArchiveAwaitsRelease` name that. Voters of 0.5 report only once, so during the upgrade a crash can cause the same hold.

**A clone with the processes' memory** makes no start. Release 0.6 held that no fix was possible, since a cluster that has only paused must delete what it trims. But it need not: holding is safe in both cases.
From 0.7 on, a voter that has not run for 5 s, or whose time of day has jumped that far ahead, counts as a new process (`VoterRun`). So a pause of all voters takes the same hold as a stop, and leaves a mark that a running original heeds. Pulses would add only a clone that is over 20 s late and whose clocks show nothing.

That costs a tick twice a second on voters with an object store, and a needless hold after a long pause. Voters vouch only after an election, so it is enough that the leader keeps its term through the pause, or that its clock steps.

**What remains.** A clone that sees neither a pause nor a step before it deletes. It has the same memory, disks and bucket as a cluster that has simply gone on. `SharedBucketTest.norDoesACloneWithTheirMemory` is expected to fail.

**Test.** In `SharedBucketTest`: `norDoesOneThatWakesFromASnapshotOfTheirMemory`, `votersThatPauseInTurnTakeNoHold`, `aCloneOfAnIdleClustersMachinesDeletesNothingThatItLists`, `aCloneThatWasTakenDuringTheFirstUploadLeavesItsObjects`, `norAreVotersThatCrashWhileOneRunsOn` and `afterAFullStopOlderObjectsWaitForAReleaseAndNewerOnesDoNot`.
