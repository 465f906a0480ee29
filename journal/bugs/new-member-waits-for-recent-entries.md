# In the simulator, a member that had just got slots waited 300 ms for the newest entries

**A fault of the test.** With the default settings it takes 40 ms.

**How it showed.** `RollingRestartTest` restarts 256 members in turn, and allows other keys under 300 ms. It gave 280 when it was written, and then exactly 300. The slow messages were all at members whose slots had just changed.

**Cause.** The simulator gives index servers 32 KiB for recent epochs, to exercise the epoch log. That is less than half a second of this load, and the leader stores a block only that often.
So a reader that was behind found the next epochs in neither place, until the next block.

**What remains.** Real nodes have the same wait once half a second of epochs outgrows the cache. That takes about 24 MiB of epochs a second at the default, and 5 on the smallest node, whose cache is cut to fit.
No load of ours is known to reach that. Storing a block as soon as it is full would end it.

**Wrong guesses.** Each kept the same waits: that the heads caused it (200 ms with no subscriptions), the heartbeat after a release (240), and the pacing of fetches (none took over 60 ms).
We first marked the test as expected to fail. A second reader objected, and that sent us to the cause.

**Test.** It now uses the default cache, with its limit, load and seed unchanged.
