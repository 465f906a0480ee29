# A reader of a share of the keys gets `TrimmedException` for a message that was hidden before it began

**Open.** It was found by reading the code, and then by an independent test of readers and groups.

**How it showed.** A group began where floors differed between topics or partitions, and stood still. When a trim then took messages that had been hidden all along, its reader got `TrimmedException`.
That was known for members that share the keys. In the log it hit any group.

**Cause.** The question whether a trim has cost a reader anything did not name the floors that the reader passes over.

**Fix.** It names them. A reader of all slots gets an exact answer, by partition. A share of the keys is told only if some partition has lost a message above its passed floor,
and the share has lost one above that floor too. The archive uses the same rule.

**Open.** Those may be two messages: another share's, which was kept, and the share's own, which was hidden in another partition. The share is then told, and `seek(e.start())` goes on with everything. No loss goes untold.

| Option | Why not |
| --- | --- |
| Keep the last message by both slot and partition | Exact, but each sample and each file would hold up to a million positions for a topic. With a bound, the fault stays beyond it. Not built |
| Keep only each slot's last partition, and its last message in any other | Small, but exact only while one partition has a floor. Not built |
| Count by both only at a trim | Retention trims at samples that exist already, so that it reads no digests again. Files that floors delete would need it too. Not built |
| Derive the partition from the slot | Holds only if the partitions divide 256 and no message is pinned. A wrong guess would hide a real loss |
| Begin each slot at its first kept message | Needs a read of the whole uneven stretch at each start, and the first commit brings the doubt back |
| Count for each group before a trim | Misses uncommitted positions, readers without a group, and files that floors delete |

**Test.** `HiddenMessagesTest.aTrimIsALossOnlyIfItTakesMoreThanWhatWasHiddenBeforeTheGroupBegan` and the two after it. `butNotWhenThatMessageWasAnotherShares` is expected to fail.

**Cost.** Two bookmarks for each partition, for a reader that a trim finds below a passed floor.
