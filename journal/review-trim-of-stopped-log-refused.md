# A trim of a log whose brokers are all down is refused

**Found by** an independent review of changed tests.

**How it showed.** In the simulator, with Kafka topics and every broker down, `weft admin trim` fails. The manual of 0.2 said that a trim of a stopped log is never refused.

**Cause.** It is the price of [telling every loss exactly](untold-trims-elsewhere.md). What a partition loses cannot be learned while nobody has the messages.

**Open.** A silent skip is worse than a trim that waits, and such a trim frees nothing until the brokers are back. A full log is trimmed once it has been read, and one with lost segments at once.

**Considered.** Moving the start at once, and deleting the segments after they have been read. The log would have two starts. Index servers, relays, bounds, lags, backups and recoveries would each have to
use the right one, and the leader alone could read between them. Until it had, no partition's earliest offset would be known, so every Kafka consumer below the start would wait. It was not built,
since a mistake there serves trimmed messages or skips untold, where now an admin gets a clear refusal. Noting the trim and making it later would report a start that readers do not yet see.

**Test.** `UntoldLossTest.aTrimOfAStoppedLogIsMadeAtOnceAndIsTold` is expected to fail. `aTrimOfAStoppedLogWaitsForItsBrokersAndIsTold` shows what holds now.

**Cost.** Start the brokers before such a trim.
