# A few full brokers among many

All figures are simulated, with one seed. **This is not solved.**

**Problem.** `RecoveryTest` passes with 48 brokers and **fails with 968**, at 97f4cca. The failures themselves cost nothing that shows above the queueing. But
from 8 s on the wait rises, and 1.3% of all batches are sent again.

| Second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fails as it begins | | | Two brokers | | An owner | | The leader | | | | | | | |
| Longest wait, ms | 516 | 640 | 539 | 491 | 467 | 476 | 523 | 459 | 722 | 968 | 1,239 | 1,586 | 2,111 | 2,469 |

5b248b5, before the changes of [100](100-queueing-near-capacity.md), gave 571, 825, 1,016, 1,345 and 1,982 ms in the first five seconds. Both of its runs then filled the
simulator's heap and were stopped. By then the longer one had logged 4,188 moves of writers, against 9 in the whole run above.

**The likely cause.** The late moves were all among the brokers that one shard's publishers prefer, where one broker had died, and the rise began about when that shard was balanced onto another node. A
publisher asks about a batch after a wait that follows its client's average latency, and sends it again if the shard has not seen it. In a small
cluster a full link raises that average. In a large one it does not, and each client sends a broker only a batch or two a second, so a
link has little evidence of its own. The queue then reads as a loss.

A small cluster shows the same, if only some of its brokers are full. Here 16 of 64 are offered 105% of their links:

| The other 48 | Longest wait in the last second | Sent again |
| --- | --- | --- |
| At 76% | 1,142 ms, and level | 0.1% |
| At 40% | **3,239 ms, and rising** | 5.7% |
| At 40%, with the patch | 570 ms, and level | 0.1% |

So the idle cluster does worse than the busy one.

**The patch** ([grace-after-needless-resends](alternatives/grace-after-needless-resends.patch)) adds 125 ms to that wait, up to 2 s, whenever a broker answers soon after one of its
batches was sent elsewhere. The grace fades by 125 ms a second. Its run with 968 brokers was not finished.

**Why it is left out.** Partitions get dearer. In `TwoFaultsTest`, 12 of 37 waits rose by more than 100 ms and one fell. A kill and a partition went from 137 to 423 ms, and a partition
and a pause from 172 to 829. Counting only prompt answers, as the patch does, hardly helped. We think that the healthy brokers whose replica is cut off answer late,
and so earn a grace that the cut-off broker then enjoys. Partitions happen in clusters of every size, and this collapse needed links that were 95% full or more.

The next thing to try is to ask the broker that has the batch whether it is still queued there, on the connection that carries only pings.
