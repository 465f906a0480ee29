# A sequencer that no broker can reach keeps its shards, so their publishers stall while the status says ready

**Fixed.** An independent test of ordering found it. After 66 s the sequencer still owned two of four shards, and their publishers had ended with unknown outcomes.

**Cause.** Only voters measure links, and only the leader's own pings move shards. A broker whose shard is silent connects again, and tells nobody.

**Fix.** The brokers [report the link](../stalled-work.md) for as long as it is broken, and the sequencer is listed as slow meanwhile. If no other can take its shards, the status is not ready, and names it.

**Test.** `StalledWorkTest.aSequencerIsCutOffFromTheBrokers`, `aSequencerGetsShardsAgainOnlyOnceTheBrokersReachIt` and `theStatusIsNotReadyWhileNoBrokerReachesTheOnlySequencer`.

**Cost.** None while links work. The status learns of the fault only once work has stalled on every broker.
