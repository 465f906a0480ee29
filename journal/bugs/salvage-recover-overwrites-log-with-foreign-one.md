# `weft admin recover` overwrites a voter's own root log with another cluster's

**Fixed.** Found by an independent test of [the fix for empty voters](empty-voter-follows-foreign-log.md).

**How it showed.** One voter had its own folder, one another cluster's, and one none. After the recovery that status suggested, the first had the foreign log.

**Cause.** Each side counted the empty voter towards its majority, and started. Their seats looked alike, so they formed one Raft group. Only the empty voter was held back.

**Fix.** No voter starts, even by consent, in a round in which two voters have shown logs that are not comparable.

**Test.** `ForeignFolderTest.norDoesARecoveryMixThem` fails without the fix. There the right log happened to win, and the other voter stopped.

**Cost.** The operator has to stop the wrong node before a recovery.

**A second way.** Two sides that were cut off from each other both reached the empty voter, got consent and started. When the cut healed they elected a leader, and the longer, foreign log
replaced the right one. Raft's messages now [name their process and origin](../seat-holders.md). All four cases of `ForeignFolderTest.norDoesOneWhoseSidesAreCutOffFromEachOther` failed before.
