# Holding what a backup needs

## The problem

A backup is to undo a wrong trim or deletion. In 0.4 it did not: [one that ran during a trim](bugs/backup-restore-repeats-later-trim.md) had the trim,
and [one that referred to a bucket](bugs/bucket-backup-useless-after-trim.md) lost its objects with it. The options below were weighed by reading the code. Only the chosen ones were built.

## Segments, while they are copied

| Option | Verdict |
| --- | --- |
| Go round again, but fail after an admin's trim | A changed retention is as wrong as a trim, and [busy compacted topics](bugs/backup-fails-beside-compacted-topics.md) void every round |
| Delay trims | A slow backup would stop retention, and checkpoints and the archive's files would need rules of their own |
| Keep held segments in the catalog | They would be repaired. But every count of bytes would have to leave them out, and losing one would stop the log |
| **Brokers put off deleting their copies** | Chosen. The catalog does not change. Each broker knows when its disks run short, and then stops sparing |

The hold is a range of ids in the view. The backup copies the log's oldest segments first, and narrows the range each second. So a backup that is faster than the log
costs about a second of it in space. The root's answer about segments carries the hold too, since it can overtake the view.

## Objects, afterwards

| Option | Verdict |
| --- | --- |
| Copy them into the backup | A month of the log does not fit into a folder |
| One hold for a week | The last good backup would go bad just when later ones keep failing |
| **A hold for each backup, with a series in the manifest** | Chosen. The root keeps a few numbers for each, however many objects it holds |

A replaced backup's hold lasts another week, because its folder may have been copied, and a cluster that was restored from it may still be copying. Those that end on one day are joined,
so a backup every minute leaves at most nine holds.

The cost: expired objects stay a week longer in a cluster that is backed up, and for good if a backup is deleted and not released. The status lists the holds for that reason.

## Other holds, as of 0.6

A hold for a backup that a later one in its folder has replaced, that was killed, or that release 0.4 made ends after the cluster has run for seven to eight days.
Hundreds of files that the store has refused to delete are held too, and tried again within an hour. A rolling restart and a restore take no hold.
A backup of a restored cluster waits until that has copied the original's files, and is refused while one of them is neither back nor given up.
