# Renumbered offsets

## The problem

A forced trim or a recovery voids the index's counts, and the records up to the log's end take their positions as offsets. [Dense offsets](dense-offsets.md) assumed that this only repeats records.
Independent tests showed two ways in which it skipped them. Files kept the earlier offsets, so a commit meant different records in the log and in the archive. And hidden records were renumbered too, which lifted the earliest offset above valid commits.

## Options

| Option | Why it lost or won |
| --- | --- |
| Rewrite the files | It takes long, and the offsets would differ meanwhile |
| Keep the counts, and renumber only topics that lost some | It would spare most renumbering, but not all, and not what 0.4 has done. It has not been tried |
| **Apply the root's numbering wherever a file is read** | Chosen. A new range reaches the log's end, so a stored offset is either right or inside a range |

Old nodes do not apply it, so it begins with format 5. The indexer's answer says whether it does, so a listener never mixes the two.

## Earlier commits

An offset below the earliest stays in range if a kept record had it before. A file has those earlier offsets. In the log they are the count of records, if the topic has been counted from its beginning and this is its first range. After a forced trim they follow from the index's newest sample, if that lies above the new start.

A bare number does not say which numbering it is of, and a silent skip is worse than a false error. So it must lie below every new offset that a consumer can have been given. Four positions bound those: the range's start, the topic's creation, its first message, and the partition's start when the range began.
The earliest offset is never given below that bound.

| Other bound | Why it lost |
| --- | --- |
| None | [A later loss passed untold](bugs/fixes-loss-after-forced-trim-untold-to-kafka.md) |
| The earliest offset less the number of lost records | [Right only if they were consecutive in the log](bugs/loss-of-scattered-records-after-renumbering-untold.md) |
| Each partition's earliest offset, which the leader asks for after the renumbering | Exact, but retention can raise a floor before the index answers |
| A stamp on each commit | Running consumers and programs that store their own offsets have none |

Where a recovery has lost the counts themselves, they follow from the newest sample that is left. A forced trim [first has one stored](bugs/forced-trim-past-every-sample-resets-commits.md), if the indexers can.

## Where the counts are gone

No sample may be left, or a later trim may have passed it. Or a recovery has given up records, of which only [an upper bound](bugs/recovery-excuses-offsets-that-lost-records.md) is known.
Take a consumer at offset 100, and a partition that had lost either 100 or 120 records by then. All that the cluster still stores is the same in both runs, so one of them must get the wrong answer.

| Answer | To the one that lost nothing | To the one that lost records |
| --- | --- | --- |
| Out of range, as in 0.5 | By Kafka's default it goes to the end, and skips records that are kept | It is told, and skips those too |
| **Go on at the first kept record** | It repeats some | It gets all that is kept. Only the node's log and the answer's start show the loss |
| Out of range, and then give the earliest offset for the latest, on paper | It repeats some | It is told. But whoever really asks for the end gets a wrong answer |

So `PartitionExtent.Former` has two bounds for the offset that the first kept record had. Below the lower one a loss is sure, and is told. It is the highest of the records counted below the start,
the end of a deleted forebear, and the base of the last lost record's numbering. Between the bounds a consumer goes on. Once a record from after the renumbering is lost, every older offset is told again.

The cost is that [a trim can pass untold](bugs/model-recovery-hides-trim-from-kafka.md) there, also to a consumer that has a new offset.
Where the counts are known, a number that is both a kept record's old offset and a lost one's new offset is [still out of range](bugs/reused-offset-resets-commit.md).
