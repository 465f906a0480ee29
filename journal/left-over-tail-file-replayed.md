# A tail file that a start leaves behind can put damage back

**Found by** an independent test of storage, by reading.

**How it showed.** In the simulator, a copy was sealed with a damaged last block, and the power was cut. The next start could not delete the tail file with that block. The copy was repaired, and a later start replayed the damage into it.

**Cause.** A start relied on the deletion alone, and passed over its failure.

**Fix.** It first empties and syncs a tail file that it has replayed, as it does a journal. All its bytes are durable in their copies by then, so that loses nothing.

**Open.** A file that cannot be opened, or can be neither emptied nor deleted, still does it once it works again. That one copy is damaged, which its checksums show, until it is repaired once more.
Not tried: to replay nothing into a sealed copy whose records are intact.

**Test.** `JournalReplayTest.norIsItFromATailFileThatAStartCouldNotDelete`, and `norFromOneThatItCouldNotOpenEither`, which is expected to fail.

**Cost.** One sync at a start for each tail file that has an entry.
