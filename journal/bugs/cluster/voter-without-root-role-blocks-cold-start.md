# A cold start waited for a voter that ran without its role, and gave the wrong advice

**Found by** an independent test of variants of the fixed bugs.

**How it showed.** All nodes were restarted, and one voter's file had lost the role `root`. All ran, and the cluster stayed down. Status said to start that voter, with an empty folder if need be, or to recover.

**Cause.** A cold start must hear every voter, and a node without the role does not answer as one. The advice did not name the role.

**Fix.** The advice names it. The wait itself is right: that node's log may be the only one with the last entries. Under a running leader [a spare takes its seat](../storage/dropped-role-never-repaired.md).

**Test.** `VoterChangesTest.aColdStartThatWaitsForAVoterWithoutItsRoleNamesTheRole`.

**Cost.** None.
