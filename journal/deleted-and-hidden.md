# What a group has lost in a deleted topic, or behind a floor

An independent test compared `weft groups` with a plain record, with no faults. It found five wrong answers.

## A name that is used again

A group that had lost 96 messages showed `<=1`, and later an exact 3. One that had read everything was told of a loss, and a Kafka consumer with
`auto.offset.reset=latest` then skipped the new records. The index dropped a topic's counts with its deletion.

| Option | Verdict |
| --- | --- |
| Only mark such losses as bounds | Groups that lost nothing still stop. It remains for topics that the root has forgotten |
| Keep the counts by topic and by slot, and begin partitions anew | Mends Weft's groups and not Kafka's |
| Keep each partition's last offset, and jump to the log's end | Needs a numbering for each earlier topic, and a count of it for the loss |
| Count on by name | Chosen. A deletion is then a floor like any other, so lag, loss and fetches need no special case |

It costs the earlier numbers of partitions in the record, and one more number in a sample, for the topic's own total.

## Floors that differ between partitions

A group was counted by partition once floors differed. That changed the keys of the counts that a trim had noted, so an exact loss became a bound.
Now it is counted in the whole topic, and each higher floor moves messages from its lag to its loss.

Members that share the keys showed an exact 0 for 248 lost messages, since the index counts by slot or by partition. Counting by both would take 256 times the memory.
So they get a true bound, and only while one of them stands below such a floor.

## What was hidden before a group began

A new group read 5 messages, committed, showed 90 lost and could not open again. No position lies before every kept message and after every hidden one.

| Option | Verdict |
| --- | --- |
| Begin at the highest floor | Skips kept messages |
| Store one position, below which hidden messages are passed over | Skips untold what a quiet partition hides later |
| Store a time, and in the topic when each floor rose | Tells rightly, but cannot count, and doubles the floors |
| Store the floors in the group, as named offsets | Chosen. Checkpoints, quotas and recoveries handle those already |

## A batch for a partition that is gone

In 23 of 60 rounds, batches for partition 1 of a topic that came back with one partition were acknowledged, many at the same offset. The listener compared two
copies of its own table, and both were old. It now waits for the record by which the indexer counted the batch.

## Limits, as of 0.6

The root forgets a deleted topic only when its table is full, or once the name has had 256 numbers of partitions. Then offsets begin at the log's end, and a group from before may be told of a loss that it did not have.
A forgotten conditional topic keeps its name and 96 bytes in the table.

A group passes over at most 2,048 floors above its position, and is told of what the others hide. A topic's `retention.time` acts about a second and a 64th late, or more if thousands of topics are due at once.
