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

No sample may be left. Or a recovery has given up records, of which only [an upper bound](bugs/recovery-excuses-offsets-that-lost-records.md) is known.
Take a consumer at offset 100, and a partition that had lost either 100 or 120 records by then. All that the cluster still stores is the same in both runs, so both get one answer. The same goes for [a number that two records have had](bugs/reused-offset-resets-commit.md).

| Answer | To the one that lost nothing | To the one that lost records |
| --- | --- | --- |
| Out of range, as in 0.5 | By Kafka's default it goes to the end, and skips records that are kept | It is told, and skips those too |
| Go on at the first kept record, as in 0.6 | It repeats some | It is not told |
| Out of range, and then give the earliest offset for the latest, on paper | It repeats some | It is told. But whoever really asks for the end gets a wrong answer |
| **`CORRUPT_MESSAGE`, until it seeks** | It is stopped, and skips nothing | It is told, and skips nothing |

A fetch's answer has no text, so the code decides. Java's client throws this one from `poll` as a `KafkaException`. It only logs or retries the other codes that it knows, and throws `IllegalStateException` for the rest.

`LastLoss` has the one rule. A record has at most two offsets: its first, consecutive one, and its position. Take the last record that a partition has lost.

| An offset | Gets |
| --- | --- |
| Above that record's present offset | Records |
| Not above its first offset, even by the lowest bound of that | Out of range |
| Above the highest bound, and below every position that a consumer can have been given | Records |
| Any other | The error |

A wrong guess was that a number which can only be a position proves a loss. But a consumer with an old offset goes back to the first kept record, where the next trim may overtake it. It has read all that goes, and "out of range" would make it skip what came since.

## Keeping what tells

The error stops consumers that have lost nothing, so it should be rare. In 0.6 the first trim past the voided sample lost the former offsets, which would now stop every consumer of a quiet partition that was not running.

| Option | Verdict |
| --- | --- |
| **Store each partition's shortfall in the sample at the log's start** | Chosen. A trim waits for that sample anyway, so there is no race. It takes 8 bytes for each partition of a topic that has lost counts, in each trim until the next renumbering, and format 7 |
| Have the leader store them in the topics' records | It races with the next trim, and every listener would hold them |
| **Trust a connection's bookmark across a renumbering** | Chosen too. It spares running consumers after a forced trim that could store no sample |
| Keep all counts at the log's start in the root | Only that outlives the loss of every sample. But each trim would put every partition's count through the root's log |
| Never use a number twice | Offsets would have to exceed positions, on which `__weft_log`, the cut of commits at a recovery and every file rest. It would not help where the counts are gone, nor a consumer that repeats records |
| Do not renumber while the counts can be worked out backwards | A forced trim would have to rely on a sample that it cannot read first, and it exists for when the index is stuck |

Records that a recovery gives up above the log's start are no part of this. Its plan names them, and all readers pass them.
