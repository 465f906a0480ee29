# After f was raised from 0, the old voter's old disk acknowledged positions a second time

**Fixed, by refusing the raise.** Clusters that 0.6 has raised [keep the risk](old-lone-voter-starts-own-root.md). Found by an independent record of clients under faults.

**How it showed.** One node ran with f = 0, and its disk was copied. After a raise to 1 it came back on the copy while the others were cut off. It acknowledged 2,162 positions that the cluster had given to other messages.

**Cause.** A cold start is safe because it hears every voter in its log, and at most f of those have outdated disks. A log from a time with f = g names 2g+1 voters. Once f reaches 2g+1, all of them may be outdated, and nothing on their disks names anyone else.
That holds for a raise from 0, for one from 1 to 3 or 4, and for the same after a lowering or in steps.

**Fix.** The root remembers the lowest f that the cluster has had, and refuses an f above twice that. The error names the way that is safe: a standby with the higher f, and a switch.

| Option | Why not |
| --- | --- |
| The old voter finds out by itself | [It cannot](old-lone-voter-starts-own-root.md): its disk is that of a cluster which never grew |
| An operator confirms each start of a lone voter | Every cluster of one node would stay down after each power cut |
| The operator states that no image exists | Snapshots are taken by others, and a disk can go back by itself. The promise is for any f outdated disks |
| Refuse only a raise from 0 | It leaves the same loss with three images at f = 3 |
| Restore a backup and raise then | A restored cluster has the backup's f at first, and so the same images |

**Test.** In `ChangingFaultsTest`, `aRaiseBeyondTwiceTheLowestFIsRefused` and `aLoneNodeGrowsByAStandby`.

**Cost.** Those raises need a second cluster and a switch. Lowering f to 0 cannot be taken back.
