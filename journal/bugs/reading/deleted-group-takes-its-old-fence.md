# A deleted group takes a commit under its old fence, if that was 0

**Found by** an independent test of the core. Release 0.2 has it too.

**How it showed.** A program committed named offsets under the fence that `fenceAsync` gives a new group, which is 0. An admin deleted the group, and the program's next commit brought it back.
So it did under `Long.MAX_VALUE`. And an offset whose name began with `#dropped:` was acknowledged and never shown.

**Cause.** A deletion kept the next fence only if the group's was above 0, which also stands for a group of readers that never had one. The highest fence has no next.
The marks of dropped topics share the names of programs' offsets.

**Fix, in part.** A name that was deleted under one of the two highest fences takes no more offsets. A name like a mark's is refused.

**Left open in 0.3.** Fence 0.

**Tried and undone.** A deletion also kept a fence if the group had a program's offsets. A kept fence is never dropped, so [jobs that use none then filled the memory](deleted-groups-fill-memory.md),
which is worse. It also missed a group whose offsets had all been removed.

**Left to try.** Let such groups share their bucket's fence of forgotten groups, and refuse a lower one for a group that does not exist. That would also refuse fence 0 for every new name in the bucket, which programs of 0.2 use.

**Test.** `OwnOffsetsTest`, in which `alsoIfThatIsZero` was expected to fail.

**Cost.** None.

**Fixed in 0.4.** By what was left to try: see [receipts](../../receipts.md#deleted-groups). The test is `OwnOffsetsTest.aDeletedGroupRefusesItsLastFence`.
