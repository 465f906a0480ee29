# After a forced trim or a recovery, a Kafka consumer that had lost nothing was out of range if a lost record had taken its number

**Fixed.** Release 0.6 spared only groups' commits.

**How it showed.** A topic had 100 records, behind 30 of another. A consumer stood at 70. A forced trim [renumbered](../renumbered-offsets.md) them as 30 to 129, and the first 60 were then deleted.
Its fetch got `OFFSET_OUT_OF_RANGE`. By Kafka's default it goes to the end, and skips the 30 kept records that it has not read.

**Cause.** 70 is the old offset of a kept record and the new offset of a deleted one. One run can have both of these consumers, and their fetches are the same bytes.

| Consumer at 70 | Has read | Has lost |
| --- | --- | --- |
| Stopped before the forced trim | 70 records | None |
| Read after it, and stopped before the deletion | 40 records | 20 |

Records are the wrong answer for the second, and "out of range" for the first. Release 0.6 took those for the only two answers.

**Fix.** Both get [an error that resets no client](../renumbered-offsets.md#where-the-counts-are-gone). Two kinds of consumer are known better, and go on:

- A commit is stamped with its numbering, so a group that committed before the renumbering is given the earliest offset. A stamp must not come from a listener's view, which can be behind. So each commit first asks the root, and commits that come together share the question.
- A connection's bookmark has the position that its consumer has reached.

**The same mistake elsewhere.**

| Where | How it was found |
| --- | --- |
| A consumer with an old offset repeats records. If a trim overtook it there, it was out of range, also with a number that was never used twice | Reading |
| So was one that repeated a topic's files up to a forced trim's loss | Reading |
| At a later forced trim, a quiet partition's former offset was taken to be the base of the first. Its consumers were out of range | `LostOffsetsModelTest`, seeds 6 and 16 |
| With the counts lost, a floor above a partition's last file stood in for its last record, and was taken for a sure loss | The product simulation, once its consumer was strict |
| If a second renumbering covered the first one's base, offsets that counted from that base could be excused after a real loss | Reading |

The first form of this fix moved every unstamped commit above the lost record's old offset, even one that only a position could be. The product simulation found that.
It also stopped a consumer that had gone on after a forced trim, once a recovery lost another topic's counts. A count that outlives a recovery is now assumed to lack only what the trim took.

**Cost.** A consumer that really loses renumbered records must seek, even with `auto.offset.reset=earliest`.

**Tests.** `ReusedOffsetsTest`, `CaughtUpOffsetsTest`, `LostOffsetsModelTest`, and with Java's client `KafkaStampedCommitsTest`.
