# After a recovery, a reader below the brokers' first position is told of a loss that it did not have

**Open.** [The simulation of all features](../product-simulation.md) lets such notices pass.

**How it showed.** A reader had read all of a quiet topic, and a trim beyond it took only other topics' messages. It could still resume. After a recovery from the loss of the brokers' disks, it got `TrimmedException` at the same position.

**Cause.** The recovery lost the topic index's counts at the brokers' first position. The index then [assumes](bucket-recovery-hides-archived-log-from-kafka.md) that every older topic had messages up to there.

**Why it is not fixed.** Those counts said whose the trimmed messages were, and the opposite assumption lets real losses pass untold. Keeping them in a second place has not been tried.

**Test.** `RecoveredIndexTest.aReaderThatHadReadAllThatWasTrimmedIsToldOfNoLoss` is expected to fail.
