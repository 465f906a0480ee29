# A few full brokers among many

All figures are simulated, with one seed unless they say otherwise. **The small case is solved, and the large one is not.**

**Problem.** `RecoveryTest` passes with 48 brokers and **fails with 968**, at 97f4cca. The failures themselves cost nothing that shows above the queueing. But
from 8 s on the wait rises, and 1.3% of all batches are sent again.

| Second | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Fails as it begins | | | Two brokers | | An owner | | The leader | | | | | | | |
| Longest wait, ms | 516 | 640 | 539 | 491 | 467 | 476 | 523 | 459 | 722 | 968 | 1,239 | 1,586 | 2,111 | 2,469 |

5b248b5, before the changes of [100](100-queueing-near-capacity.md), gave 571, 825, 1,016, 1,345 and 1,982 ms in the first five seconds. Both of its runs then filled the
simulator's heap and were stopped. By then the longer one had logged 4,188 moves of writers, against 9 in the whole run above.

**The suspected cause.** The late moves were all among the brokers that one shard's publishers prefer, where one broker had died, and the rise began about when that shard was balanced onto another node. A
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

## Patience for each broker

A link took no sample from a batch that had been sent elsewhere, so once resends began it never learned how long its queue was. `Lag` now times
one such batch. For 10 s after its answer, the publisher waits twice what that broker takes, up to 2 s. A broker that is cut off never answers, and
earns nothing, which is what the patch above lacked.

| | Before | Any answer counts | **Only a needless resend starts it** |
| --- | --- | --- | --- |
| 16 of 64 brokers full: sent again | 3.7% | 0.1% | 0.5% |
| Its longest wait, ms | 1,233 | 861 | 909 |
| `TwoFaultsTest`, the sum of 37 waits, ms | 11,259 | 11,429 | 11,289 |
| A leader cut off from half of the nodes, 30 seeds: waits over 1 s | 2 | 3 | 3 |
| The worst of those, ms | 1,405 | 1,538 | 1,528 |

The first column differs from the table above because it is from later code. The middle one failed `FailoverTest`, at 1,181 ms against 1 s, and any stall of
the root made it patient with every broker. The last is in the product, and the small case is now a test. Over the 30 seeds its gain on the middle one is not clear: it passes the
test's two seeds, and both cost a little against the old code. **The old code too misses that test's bound on other seeds.**

**With 968 brokers it still fails**, at f79e2d2. Resends fell from 1.3% to 0.6%, and the wait rose as before: 850, 817, 1,055, 1,310, 1,721 and 2,415 ms in the last six seconds.
So resends were not the cause, or not the only one. What to look at next is whether the brokers near a dead one are simply given more than their links
carry: a publisher chooses among three, of eight neighbours, and the copies go to neighbours too. A run takes 13 minutes and 26 GB.
