# After a forced trim, a Kafka consumer of a compacted topic skipped a record that was kept

**Fixed.** The product simulation found it: `weft-testing/simulate --product 5` on 78bf91ca. It needs an object store, and no recovery.

**How it showed.** A partition got a record at position 2013, and a trim to 2031 was forced. The next fetch had no record and no error, and took the consumer from offset 1969 to 2031.

**Cause.** The first trace guessed that the trim had taken the record, and that the index's answer lacked the loss. A log of the search showed that nothing was lost: the topic's own files had the record, and it was found there.
But compacted files have no exact counts, so `PlaceSearch` sought it again in the whole log's files. Those had [a gap](../../docs/internals/archive.md) from 1980 to 2031, the second search found nothing, and the index's place above the trim stood in.
The check for gaps ran only on the first search. This lasts until the log's start has passed the gap, which is until every kept topic has been copied up to it.

**Fix.** The whole log's files are searched only up to their first gap, and the topic's own from there on. The check for gaps runs on the final answer.

**Test.** `ForcedTrimOfKeptTopicsTest.aConsumerOfACompactedTopicGetsWhatOnlyItsOwnFilesHave`. Seed 5 passes on 78bf91ca with this change alone.

**Cost.** A second bisection of files, only while there is such a gap.
