# After f was raised from 0, the old voter on a disk image from before started a root of its own

**Open in part.** It was found by reading [the design of the raise](../changing-f.md#seats), and the manual warned of it. It takes one failure, where the cluster promises to survive one.

**How it showed.** In the simulator a node ran alone, had its disk copied, got two more nodes and f = 1, and came back on that copy with its old `seeds`. In four of five timings it led a second root within milliseconds,
with every link intact. Such a root acknowledges messages at positions that the cluster has given to others. Once the two met, nodes stopped as they do after a rollback.

**Cause.** A restarted voter asks the others in its log before it takes its seat, and this log names none.

**Fix.** The later voters know better, and they call it anyway: at each tick while it has a seat, and each second as an absent seed. So a voter that is alone in a used log listens for 1.5 s before it starts. It then asks whoever has called, and follows the usual rule.

**What was tried.** A call of the leader's own, to each former voter, passed the same tests and was taken out again. So was a stop at the first beat of a later term: the others hear of the false root before they reach it, and the stop for a rollback comes first.

**Cost.** A cluster with one voter restarts up to 1.5 s later.

**What remains.** If no call reaches the node in that time, nothing tells it from a node that has always been alone: its disk, its settings and what it hears are the same. A raise cannot change a copy that was made before it.
That root serves the clients that reach it until it meets one of the others. It then stops for good, the others stop once, and what it has acknowledged is not in their log. Waiting for the other `seeds` would not end this, since an image has the old settings too.

**Tests.** In `ChangingFaultsTest`, `theOldLoneVoterOnADiskFromBeforeARaiseFollowsTheOthers`. `ifNoCallReachesItInTimeItsRootStopsOnceTheyMeet` shows what remains, and no test is expected to fail.
