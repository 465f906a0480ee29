# After a recovery, a reader below the brokers' first position was told of a loss that it did not have

**Open.** [The simulation of all features](../product-simulation.md) found it.

**How it showed.** A reader had read all of a quiet topic, and a trim beyond it took only other topics' messages. It could still resume. After a recovery from the loss of the brokers' disks, it got `TrimmedException` at the same position.

**Cause.** The recovery gave up the topic index's counts at the brokers' first position. The index then [assumes](bucket-recovery-hides-archived-log-from-kafka.md) that every older topic had messages up to there.

**Fix, in part.** `IndexSalvage` asks the running indexers for those samples, as other parts of a plan ask for checkpoints, and stores them again.

| Option | Verdict |
| --- | --- |
| Assume that nothing was lost | Real losses would pass untold |
| Keep each partition's count in the root | Not tried. Every trim, up to five a second, would put all busy partitions into the root's log |

**Open.** The assumption remains where the indexer has restarted too, or where the disks begin at a later position, for which no sample ever existed. Nothing that is left then says whose the trimmed messages were.

**Test.** `RecoveredIndexTest.aReaderThatHadReadAllThatWasTrimmedIsToldOfNoLoss`. `norIfTheIndexersHaveRestartedToo` is expected to fail.

**Cost.** A plan fails if a running indexer whose sample is lost does not answer.
