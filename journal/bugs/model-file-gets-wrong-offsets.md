# With a bucket, a kept topic's file can get wrong offsets, so that Kafka's consumers skip records

**Fixed.** [The simulation of all features](../product-simulation.md) found it with seed 37.

**How it showed.** A topic had a `retention.time`, and the store had been away for some seconds. Four records were then served with offsets that were one too high, and the consumer never got the fifth.

**Cause.** A job that copies a topic asks the index for the count where its range begins. The floor had risen past that position meanwhile, and the brokers had trimmed it.
Below the floor a topic's own files count as complete, though none was written. So the search gave the count before the next file that it found, and the job counted the messages between twice.

**Fix.** A search below the floor uses the whole log's files, as one among compacted files does.

**Test.** `OffsetsBelowTheDisksTest.theCountBelowAKeptTopicsFloorIsExactWhileTheBucketHasTheLog`.

**Cost.** None. A file that was written with such offsets keeps them until it expires.
