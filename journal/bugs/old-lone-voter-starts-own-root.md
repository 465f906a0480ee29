# After f was raised from 0, the old voter on a disk image from before started a root of its own

**Such a raise is [refused](record-old-voter-after-raise-reuses-positions.md) from 0.7 on. In a cluster that 0.6 has raised, it is fixed if a call reaches the voter.** It was found by reading [the design of the raise](../changing-f.md#seats), and the manual warned of it. It takes one failure, where the cluster promises to survive one.

**How it showed.** In the simulator a node ran alone, had its disk copied, got two more nodes and f = 1, and came back on that copy with its old `seeds`. In four of five timings it led a second root within milliseconds,
with every link intact. Such a root acknowledges messages at positions that the cluster has given to others. Once the two met, nodes stopped as they do after a rollback.

**Cause.** A restarted voter asks the others in its log before it takes its seat, and this log names none.

**Fix.** The later voters know better, and they call it anyway: at each tick while it has a seat, and each second as an absent seed. So a voter that is alone in a used log listens for 1.5 s before it starts. It then asks whoever has called, and follows the usual rule.

**What was tried.** A call of the leader's own, to each former voter, passed the same tests and was taken out again. So was a stop at the first beat of a later term: the others hear of the false root before they reach it, and the stop for a rollback comes first.

**Cost.** A cluster with one voter restarts up to 1.5 s later.

**What remains.** If no call reaches the node in that time, its root serves the clients that reach it until it meets one of the others. It then stops for good, the others stop once, and what it has acknowledged is not in their log.

**Why no fix is possible once the raise is made.** Take a node that runs alone, and loses power. Its disk is copied while it is off.

| Run | Meanwhile | It starts on that disk, and a new client publishes | It must |
| --- | --- | --- | --- |
| 1 | Nothing happens | No other node exists | Acknowledge, or a cluster of one node never restarts |
| 2 | It ran on, got two more nodes and f = 1, and lost that state | The network drops all to and from the others | Not acknowledge |

The node has the same disk and settings in both, and gets the same bytes. The others did not exist when the copy was made, so it names nobody to wait for, and the raise cannot change it. A partition may outlast any wait.
So whatever the node does is wrong in one run.

| Option, on paper | Why not |
| --- | --- |
| Wait for the other `seeds` | The image has the old settings too |
| Ask the bucket | Most such clusters have none yet, and one that is out of reach would stop run 1 |
| Clients bring the latest term that they have seen | A new client has none |
| An operator confirms each start of a lone voter | It gives up run 1, for every cluster of one node after every power cut |

**Tests.** In `ChangingFaultsTest`, `theOldLoneVoterOnADiskFromBeforeARaiseFollowsTheOthers`. `ifNoCallReachesItInTimeItsRootStopsOnceTheyMeet` shows what remains, and `itDoesNotLeadEvenIfNoCallReachesIt` is expected to fail.
