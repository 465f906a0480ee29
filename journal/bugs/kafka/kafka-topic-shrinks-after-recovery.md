# After a recovery, a Kafka topic was shown with the default number of partitions

**Found by** an independent test of the operator's tools.

**How it showed.** A recovery beyond f gave up the listeners' table of topics. A topic of six partitions was then shown with one, until somebody produced to it or fetched it. The first producer hashed its keys over that one, so a key's records were in two partitions.

**Cause.** Only a request that uses a partition asked the root's summaries, which still have the number. Metadata gave every topic without an entry the default.

**Fix.** `PresumedShapes` gives the shape of a topic without an entry, to every request alike.

**Test.** `KafkaBoundsTest.aTopicThatHasLostItsEntryGetsItsPartitionsBack` now asks for the metadata first.

**Cost.** A listener asks the summaries once for each topic that only Weft's clients have used. A topic whose partitions had no tracks, beyond about 60,000 on nodes of 1 GiB, still gets the default after such a recovery.
