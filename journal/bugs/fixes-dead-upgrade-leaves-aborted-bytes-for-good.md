# Segments that a transaction holds during the upgrade to 0.7 count as empty, and the disks fill

**Open.** Found by an independent test of the fix for [aborted bytes](txn-aborted-bytes-trim-acknowledged.md), which brought it.

**How it shows.** With disks of 629 MB and `retention.bytes=384MiB`, the disks filled and publishing stopped, while the log still began at 0.

**To stage it.** On 0.6, open a transaction of 80 KB beside 400 MB of plain messages. Upgrade the nodes one by one, commit, and go on publishing. A transaction of 330 MB that is aborted after the upgrade does the same. One that begins after the upgrade does not.

**Cause, from reading the code.** `Tallies.first` gives a pinned segment an inexact tally of 0. So its plain messages do not count for retention, and `leavesDeadBytes` never lets it be thinned.

**Fix to try.** Count what has a position in such a segment once its pin ends, and thin out the rest.

**Test.** None yet.
