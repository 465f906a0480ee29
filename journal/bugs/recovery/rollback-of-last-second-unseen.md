# A rollback of the voters by less than a second was not found

**Found by** a review of the promises, in the simulator. It is what [the fix for short rollbacks](rollback-unseen-by-running-brokers.md) left.

**How it showed.** The voters' disks were copied, one more message was acknowledged, and the voters were at once killed and started on the copies. The brokers ran
throughout. Status named no rollback, and the log ended before that message. That is beyond f, but a broker had passed the acknowledgement on, so it could have known.

**Cause.** Nodes know a rollback by a view that the root has forgotten, and messages change the view only once a second.

**Weighed and not built.**

- A change of the view for each epoch would send every commit to every node. A shorter period only narrows the gap.
- A broker could compare the highest position that it has passed on with the log's end at each election. But outcomes do not say under which leader they were ordered, and the new
  leader's can arrive before the view that names it. So that could stop a healthy log after an ordinary election. It needs the term in every outcome, which is a new format.
- A broker could look up its last batch's position in the index after each election. That needs no format, but a batch that was written again has another place, and a false alarm stops a healthy log.

**Fix.** The leader puts its term in each grant, and a shard ends each frame of answers with that term and the grant's end. A term begins by noting the log's end in the view.
A position that had committed in one term lies below the start of every later one, whatever the order in which a broker hears of them, so there is no false alarm.

**Cost.** 33 bytes in each frame of answers, and 8 in a grant.

**Left.** If every broker that passed on such a position restarts too, the state equals a true earlier one. A broker that skips the view of the first new term, or gets a
forgotten answer only after it, compares with the next term, which may have grown past the position.

**Test.** `RecentRollbackTest.aRollbackOfTheLastMomentIsFoundToo`.
