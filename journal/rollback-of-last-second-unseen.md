# A rollback of the voters by less than a second is not found

**Found by** a review of the promises, in the simulator. It is what [the fix for short rollbacks](ops3-rollback-unseen-by-running-brokers.md) left.

**How it showed.** The voters' disks were copied, one more message was acknowledged, and the voters were at once killed and started on the copies. The brokers ran
throughout. Status named no rollback, and the log ended before that message. That is beyond f, but a broker had passed the acknowledgement on, so it could have known.

**Cause.** Nodes know a rollback by a view that the root has forgotten, and messages change the view only once a second.

**Weighed and not built.**

- A change of the view for each epoch would send every commit to every node. A shorter period only narrows the gap.
- A broker could compare the highest position that it has passed on with the log's end at each election. But outcomes do not say under which leader they were ordered, and the new
  leader's can arrive before the view that names it. So that could stop a healthy log after an ordinary election. It needs the term in every outcome, which is a new format.

**Test.** `RecentRollbackTest.aRollbackOfTheLastMomentIsFoundToo`, which is expected to fail.
