# A bucket that two roots share

## The problem

[Rolled-back voters](bugs/crash-rolled-back-voters-overwrite-objects.md) and [copied folders](bugs/bucket-copied-folders-overwrite-objects.md) have the cluster's history and counters.
They wrote the same names again, and deleted objects that the other still listed. The options below were weighed by reading the code. Only the chosen ones were built.

## Overwriting

Each job's names have 63 random bits. A conditional put would add nothing to that. It would also need a rule for a repeated put that meets its own object.

## Deleting

| Option | Verdict |
| --- | --- |
| A mark of the cluster in the bucket | A copy has the same mark |
| Each leader claims the next number in the bucket, and stops at another's claim | Snapshots of running voters claim first, and the latest disks are then the ones to stop. A stopped archive fills the disks |
| Marks that are replaced every few seconds | Both sides notice. It costs steady requests, and the bucket is never empty |
| **Each leader lists the objects of generations that it has not leased** | Chosen. It is one request, and needs no new object |

A root that finds some goes on, but gives all that it lists [a hold](backup-holds.md). So does a recovered one. A false alarm costs only space, and an operator ends it with one command.

The side that is ahead [finds nothing in that way](bugs/bucket-original-deletes-copys-files.md). So a cluster that takes this hold puts a mark below `shared/`, and every sweep lists that folder
before it deletes. A new mark for one of its histories gives it the hold too. Marks go when the hold is released, and a bucket that was never shared has none.

## A copy that the bucket does not show

If the original has stored nothing since, [the bucket shows no sign of it](bugs/bucket-unnoticed-copy-deletes-objects.md).

| Option | Verdict |
| --- | --- |
| The original writes every few seconds, even while idle | It does nothing for an original that is stopped, as it is when its folders are copied |
| An object for each job, deleted once the job has committed | It shows only that a running job went on, and costs every job two requests |
| **The root records each voter's folder and address** | Chosen, in `VoterPlaces`. It needs no request |

A folder is known by its path and inode. Voters report to a running root, so they can move one at a time. A leader that has not reported compares its own place with the record,
and takes the hold if they differ. Data of release 0.4 has only the addresses.

Snapshots of the devices have the same places. So after any start of all voters, the files of the jobs that were running go into a hold that ends when the log has been trimmed past them.
Such a clone [still deletes what it trims](bugs/bucket-device-clone-deletes-objects.md).
