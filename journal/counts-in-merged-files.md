# Counts in merged files

## The problem

Below the brokers' first position, the archive's files answer for the topic index. A merge leaves messages out, and the search took what was left for all that there had been.
Ten bugs came of that in 0.4. Four hid acknowledged messages, since `SizeWatch` made any answer a floor.

A file knows this much of a gap: the count where it begins, and the ordinal and offset of the message after it. The count at the file's end is exact too.

## Options

| Option | Why it lost or won |
| --- | --- |
| Keep each dropped message's position and size | Exact, but a compacted topic's files would grow for ever |
| Restart a partition's bytes from each joined file's first count | It passed 7 of 7 runs of the plain topic's case, against 1 of 6. But it mends no file that 0.4 has written, and no compacted one |
| **Count bytes back from the file's end** | Chosen. Runs count only survivors, in old files and new, so their differences are lower bounds of what lies beyond a place. Where only hidden messages are missing, that is exact |
| Have the root lift the topic's floor before it adds partitions | It needs a new format, and does not mend existing topics |
| **Count a partition from when it was added** | Chosen for `Topic.lowestFloor`. The root's one use keeps the old formula, as `commonFloor`, since old logs are replayed |

## The choice

`PartitionSearch` gives the count of what surely lies below a place, and the highest offset that may. Each dropped message took a position and an offset, which often makes the two meet.

| Who asks | Takes | If it is not exact |
| --- | --- | --- |
| `retention.bytes` | The fewest bytes that can remain | More is kept |
| Lag | The fewest messages read | An upper bound, which says so |
| The earliest offset, and a history's fork | The highest offset | It passes only dropped records |
| A fetch's range | The lowest offset | A consumer among dropped records goes on |

A merge no longer joins two files between which messages were lost, since only the later file's first count tells of them.
Floors that 0.4 has raised too far stay, since they look like any other.
