# A restore that was refused for its id marked the folder, so its advice failed

**Found by** an independent test of [that refusal](restore-succeeds-for-unknown-nodes.md). No release had it.

**How it showed.** With the id corrected, the next restore failed, since the empty folder "belongs to node 9".

**Cause.** A node's folders are marked with its id when they are opened, and the check came after that.

**Fix.** The id is checked first.

**Test.** `OperatorAdviceTest.aWrongIdLeavesTheFolderFitForTheRightOne`, on real processes.

**Cost.** The manifest is read twice.
