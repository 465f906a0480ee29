# A group that stands below a recovery's holes passes them with no error

**Open.** Found by a reading of the project's records. The manual states it, and no fix has been tried.

**How it shows.** A recovery gives up messages that a group has not read. Its running members fail with `OTHER_HISTORY`, and the plan tells the operator. But its next member goes on from the group's position, and is told nothing.
The same holds for a reader that resumes from a position or a bookmark without its history.

**Cause.** Holes are made when a slice is opened (`LostEntries`), and a reader cannot tell them from other topics' messages. [That was chosen](../recovery.md) because one lost segment can make hundreds of thousands.

**Fix to try.** One uncertain notice for each recovery, to a reader that begins below `GivenUp.endPosition` without that recovery's mark. Kept topics have this already (`PassedFloors.recoveryMark`).
It needs marks for readers that name no topics, an answer for Kafka's consumers, and a change to the guarantee that groups pass those positions with no error.

**Test.** `GroupBelowAHoleTest`, which is expected to fail.
