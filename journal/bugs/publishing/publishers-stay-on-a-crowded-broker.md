# Slow publishers stayed on a crowded broker for seconds

**Found by** `RecoveryTest`, after unrelated changes had moved its timing.

**How it showed.** With 48 brokers at 85% of their links, and two of them lost, waits grew to 1,347 ms where 831 are allowed. They were still a second long at the end. All figures are simulated.

**Cause.** On a crowded link, a publisher with batches on their way stayed for a run of 64 KiB before it chose again. That is meant for fast publishers, whose batches would overtake each other.
At 7.5 batches of 4 KiB a second, a run lasted two seconds. Before any failure, about half of all batches skipped the lot that evens out the queues, and did so on the crowded links.

**Fix.** A run also ends after 100 ms. Any broker may take any batch, so the rule affects only speed.

**Test.** `RecoveryTest.soDoTheyWithSystemWritesCharged`, unchanged. On seeds 1 to 6 the longest wait was 1,347, 461, 746, 424, 506 and 506 ms, and is now 421, 502, 457, 529, 588 and 488.
So the two worst are gone, and the others are no better.

**Cost.** A publisher that sends less than 64 KiB in 100 ms changes its broker more often on crowded links, so more of its batches may be held. That was not measured on real machines.

**Tried and failed.** Ending a run after one usual delay also cut those of busy publishers: `PushbackTest` counted too many resends, and a case of `FlowControlTest` missed by 0.1%.
Letting writers leave replicas [as readily after a loss](../testing/writers-move-after-a-loss.md) as at other times failed on two seeds of six. Eight far brokers in place of two failed on one of two,
both always and only when no nearer one had room.
