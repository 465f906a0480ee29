# After a forced trim, a Kafka consumer cannot read the whole files that lie before the loss

**Fixed.** A consumer with an offset there gets those records, and is told when it reaches the loss.

Found by a review of the project's own records: in one run, 611 of 11,379 kept records could be read.

**Cause.** Every offset below the end of a topic's last loss was out of range.

**Fix.** An offset is sought in all files. A fetch from before a loss ends with its file, and the next one is out of range only if the counts show records missing in between.

**Test.** `KafkaArchiveFaultsTest.aConsumerBelowAForcedTrimsLossGetsAllBeforeItAndIsThenTold`.

**Cost and limits.** The earliest offset stays after the loss, so a new consumer must seek to the older records. It sends the same fetches as one that was behind. If the earliest offset were lower, either that one would pass the loss untold, or a reset would read the older records for ever.

One way has not been tried: give the lower offset as the earliest, and let a connection pass the loss if it has listed that offset and then fetched from it. Any other is told, and its reset then ends after one pass.
But a tool that resets a group to the earliest offset lists it on another connection. That group would come to the loss, be reset to the end by default, and skip all that is kept after it, which is worse.

A file that release 0.4 has joined across a loss is read through with no error.
