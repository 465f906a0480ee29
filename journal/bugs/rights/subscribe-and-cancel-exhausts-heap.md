# Opening and cancelling standing pulls ran a node out of memory

**Found by** an independent test of rights and limits.

**How it showed** 600,000 pairs of `Subscribe` and `CancelPull` left 384,000 subscriptions and their timers on the heap.

**Cause** `FeedLane` gave the share back at the cancel, while the tasks that start and stop the subscription were still queued.

**Fix** A subscription starts in a later task, so one that is cancelled at once costs nothing. The source of a pull says when its
memory is free: a heartbeat after a subscription has stopped, or when a cache has answered a plain pull's last demand.

**Test** `ReturnedMemoryTest.subscriptionsThatAreCancelledAtOnceStartNothing` and
`aCancelledPullCountsWhileTheCacheKeepsItsDemand`. `CancelledPullsTest` measures a real node's heap.

**Cost** A cancelled pull keeps its part of `filters` for up to a second.
