# A trim of a log whose brokers are all down is refused

**Found by** an independent review of changed tests.

**How it showed.** In the simulator, with Kafka topics and every broker down, `weft admin trim` fails. The manual of 0.2 said that a trim of a stopped log is never refused.

**Cause.** It is the price of [telling every loss exactly](untold-trims-elsewhere.md). What a partition loses cannot be learned while nobody has the messages.

**Kept as a cost,** since a silent skip is worse than a trim that waits, and the changelog says so. A full log is still trimmed, and so is one with lost segments. Not tried: moving the start at once, and deleting the segments only after they have been read.

**Test.** `UntoldLossTest.aTrimOfAStoppedLogWaitsForItsBrokersAndIsTold`.

**Cost.** Start the brokers before such a trim.
