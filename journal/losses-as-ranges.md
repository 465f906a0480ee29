# Losses as ranges

## The problem

A recovery planned for the log alone. It dropped the archive's lost files afterwards, and kept one mark for each topic. Independent tests showed three results. A small loss took much more with it: a page of 300 bytes cost 260 topics.
Files went on serving what the log had given up. And after a rollback, brokers deleted the only copy of a compacted topic.

## The choice

The plan takes an inventory of the manifest and the bucket, decides for each series which files it will have, and names what is missing from those. One command applies that, and is refused if the manifest has changed.
There are only three moves: list an unlisted file, end a series earlier so that the rest is copied again, and begin the brokers' disks later. So readers need no list of lost ranges. Only the holes in the whole log's files are remembered, since topics may have files of their own there.

## How a file says what it is

| Option | Why it lost or won |
| --- | --- |
| A trailer | A listing of the bucket gives no sizes here, and each object would need a read |
| A header | Parts' offsets are absolute, so the file's format would change |
| **Its name** | Chosen. One listing tells all. In segments a record with the name follows the file, as a run that readers never reach |

A wrong guess: that the name is among a segment's first two short records. The writer hedges, so a segment can begin with copies of other files' records. One file of 260 was missed that way. Brokers now read unlisted segments through.

Where unlisted files overlap, the newest wins. Files that a backup holds stand in for their lost successor only if the topic has never dropped a tombstone.

## A position that the log has lost, and a topic's file still has

| Option | Why it lost or won |
| --- | --- |
| Serve it from the file | Readers of the whole log, or of that topic and another, would still pass over it, and the topic index would not count it |
| Hide the range in every reader | Each path would need the list, for as long as the file lives |
| **Begin the disks after it** | Chosen where that costs nothing: the bucket has all below it, or all below it is lost |
| Cut the files there, and copy the rest again | Chosen otherwise, at first. It gave up a copy that was whole. It is still done where positions stay lost |
| **[Put the messages back into the log](substitutes.md)** | Chosen otherwise |

Beginning the disks later was at first a forced trim, done whenever a file's range touched the loss. That put the commits of unharmed topics out of range. It now counts as a loss of the index's counts, and needs a block with messages there.

A compacted topic is copied again from the log's start, which brings back the values that given-up messages had replaced. For older ones the plan names the range.

## After a rollback

A broker cannot tell a file's later segments from any others. So it keeps all that the root has forgotten, until the archive is checked. No other job runs until then, so a replacement never overlaps a newer file.

## Costs

Names are about 40 bytes longer. A plan lists the bucket, reads every page, and keeps 16 bytes or so for each object. It does not find objects that are damaged.
