# A tail file that a start leaves behind could put damage back

**Found by** an independent test of storage, by reading.

**How it showed.** In the simulator, a copy was sealed with a damaged last block, and the power was cut. The next start could not delete the tail file with that block. The copy was repaired, and a later start replayed the damage into it.

**Cause.** A start relied on the deletion alone, and passed over its failure.

**Fix.** It first empties and syncs a tail file that it has replayed, as it does a journal. All its bytes are durable in their copies by then, so that loses nothing.

A file that cannot be opened, or can be neither emptied nor deleted, outlasts that too. So where a tail file differs from its copy, the replay first checks the copy's records
from its start, and writes only beyond those that are intact. A segment's bytes never change, so intact records need nothing from a tail file.

**Test.** `JournalReplayTest.anOldTailFileIsNotReplayedOverIntactRecords`.

**Cost.** One sync at a start for each tail file that has an entry, and one reading of its copy if they differ.
