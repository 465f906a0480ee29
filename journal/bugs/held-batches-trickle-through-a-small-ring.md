# After an outage, held batches get through at one ringful a second

**Open.** Found by the simulation of a pool of workers, in seed 0 at ea28f7eb.

**How it shows.** With `ring.slots=4`, a publisher had 1,578 batches under way when the faults ended. The cluster was healthy, but ordered four a second, and the rest reached their delivery timeout of 180 s.
They were reported lost, so no answer was wrong.

**Cause.** A batch that was held when its link failed gets no outcome unless its publisher asks. It asks about 512 at once, and a broker drops the questions that its ring has no room for.
Each dropped question lengthens that batch's pause, up to a second, as if its shard were away. The default ring drops questions only when it is full or a shard has stalled.

**[A fix that was tried](../alternatives/ask-again-for-held-batches.patch),** which applies to 949eccf5. In `Deadlines`, ask about such a batch again as soon as progress stops, if it has been asked about twice in vain and earlier ones have got through since. That passes the test below and the seed above.
It also changes what publishers send after other outages. `ConditionsTest.aLongLoadCausesNoFurtherTakeoverAndFewRepeats` failed in the same run, which has not been traced.

**Test.** `PushbackTest.heldBatchesGetThroughASmallRingSoonAfterAnOutage` is expected to fail: 242 of its 300 batches are left after 5 s.
