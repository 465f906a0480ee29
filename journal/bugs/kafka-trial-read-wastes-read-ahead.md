# A Kafka consumer of a small topic makes the brokers serve tens of megabytes of others

**Fixed.** `KafkaBoundsTest` once read 54 MB, against its bound of 40.

**Cause.** A scan whose partitions have most positions tries reading unfiltered. It gave that up after 256 KiB of others' bytes, but its reader had by then fetched up to 32 MiB ahead. How much depended on timing, and the test has two trials.

**Fix.** A trial reads 2 MiB ahead, until it has brought 4 MiB that are wanted.

**Test.** `KafkaBoundsTest.aTopicWithMostOfThePositionsAndFewOfTheBytesIsReadAlone`, and `ScanFilterTest`.

**Cost.** A trial that holds opens its reader once more.
