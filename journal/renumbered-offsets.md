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

Where a recovery has lost the counts themselves, they follow from the newest sample that is left. To keep every lower offset in range [hid earlier trims](bugs/model-recovery-hides-trim-from-kafka.md).

Otherwise they are not known, and such a commit is out of range. So a forced trim [first has a sample stored](bugs/forced-trim-past-every-sample-resets-commits.md), if the indexers can.

Counts lack the records that a recovery has given up, so [the most that those can be](bugs/recovery-excuses-offsets-that-lost-records.md) is added.
