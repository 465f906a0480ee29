# A sequencer that no broker can reach keeps its shards, so their publishers stall while the status says ready

**Open.** An independent test of ordering found it. After 66 s the sequencer still owned two of four shards, and their publishers had ended with unknown outcomes.

**Cause.** Only voters measure links, and only the leader's own pings move shards. A broker whose shard is silent connects again, and tells nobody.

No fix has been tried yet. Brokers should report such stalls, and be asked as witnesses. **Test.** `StalledWorkTest.aSequencerIsCutOffFromTheBrokers`.
