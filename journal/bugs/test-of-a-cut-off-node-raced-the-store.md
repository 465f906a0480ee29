# The test of a node that is cut off from the store raced one read of the store

**Fixed, in the test.** The product is unchanged.

`KafkaArchiveFaultsTest.oneNodeThatCannotReachTheStoreStopsNoConsumer` got seven of its twelve topics, once other changes had shifted the simulated schedule.

**Cause.** The test fetched three times from offset 0. A fetch that has records fills itself for 25 ms only, and the later fetches found the first topics in the cache at once.
So the three read for 90 ms in all. A trace showed one read of the store, on a node that reaches it, still under way at their end. One simulated request in fifty takes several times as long as usual.

**Wrong guess.** The cut-off node spends 750 ms on its own store before it asks another. But the first fetch waited for that, and located all twelve partitions.

**Fix.** The test's consumer moves its offsets on, as a real one does, until every topic has been served. The number of fetches is no longer three, but none may be empty or have an error, which two could before.
It fails if `RelayedReads` asks no other node.

**Not chosen.** A fetch that waits for all its partitions would let a slow store [hold up the others](bucket-away-stalls-kafkas-other-partitions.md).

**Checked** by reading, by someone who did not write it. It no longer bounds the number of fetches, but a topic that is held up ends in an empty fetch once the others are read, and that fails.
