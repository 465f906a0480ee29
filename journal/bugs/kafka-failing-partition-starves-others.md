# A Kafka consumer gets no records while it keeps naming a partition that has an error

**Fixed.** An independent test of the listener suspected it from the code.

**Cause.** An error for one partition ended the fetch before any block was asked for. So the others got only what happened to be cached.

**Fix.** Such a fetch reads until it has some records, for at most 250 ms. It still waits for no new ones.

**Test.** `KafkaTrimsTest.aPartitionThatStaysOutOfRangeStarvesNoOther`.

**Cost.** The error can come that much later.
