# Deleted groups that had used no fence filled the sequencers' memory

**Found by** an independent test of an attempt at [keeping fence 0](deleted-group-takes-its-old-fence.md). No release had it.

**How it showed.** On nodes with a heap of 512 MiB, 241,000 jobs each committed under fence 0 and deleted their group. New groups were then refused, also after a restart. Release 0.2 ran 300,000.

**Cause.** The attempt kept a fence for each, and those are never dropped.

**Fix.** The attempt was undone. Groups with a higher fence keep theirs, as in release 0.2, and the README's limits say what that costs.

**Test.** `MemorySharesTest.deletedGroupsLeaveNothingBehindAndStayFenced`.

**Cost.** The bug that the attempt had fixed was open again, until [0.4 shared one fence in each bucket](../../receipts.md#deleted-groups).
