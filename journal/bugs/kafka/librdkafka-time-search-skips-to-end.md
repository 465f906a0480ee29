# A librdkafka consumer that started at a time started at the end, if the search was slow

**Found by** an independent test of Kafka's consumers.

**How it showed.** With no fault, after 12 million compressed messages, `assign(offsets_for_times(...))` and `kcat -o s@TIME` got none of the 100 records since that time, and no error.

**Cause.** After 5 s the listener answered `LEADER_NOT_AVAILABLE` with the offset -1. librdkafka retries, but collects the rows of all tries in one list and takes the first. So it reported success with -1, its "end".

**Fix.** `TimeSearches` holds the request while it searches, as Kafka does. After 25 s it closes the connection, and the next try goes on from there. That is right for every client, since there is no row to misread.
A search that finds nothing goes on once to the log's new end, because "no such record" sends a consumer to the end, past what came during the search.

The clients' sources show this of the other answers:

| Answer | Who could misread it | Now |
| --- | --- | --- |
| A latest offset that is put off, with -1 | librdkafka's `offsets_for_times`, in the same way. Its watermarks and resets, kafkajs, sarama, kafka-python and aiokafka check the error first | The row has the upper bound, which skips nothing |
| `NOT_LEADER_OR_FOLLOWER` for all of ListOffsets | librdkafka's watermarks forget the first request's error if the second succeeds before the caller wakes, and give the latest offset for both | The connection is closed |
| OffsetFetch with an error | librdkafka | See [its own entry](kafka-librdkafka-unstable-commit-resets.md) |
| OffsetForLeaderEpoch with an error | Not librdkafka, which asks again after every error | Unchanged |

**Test.** `FirstLatestOffsetTest.oneThatIsPutOffHasAnOffsetThatSkipsNothing` and `KafkaOutageTest`. `KafkaSearchTest.aSearchThatCannotFinishGivesNoOffsetUntilItCan` demanded the refusal. It now demands no answer at all, and then the right one.
Going on to the new end has no test of its own. A search cannot run in the simulator, since the listener reads the log on real threads.

**Cost.** A search holds back its connection's other requests for up to 25 s, where it was 5 s. sarama sends heartbeats on that connection, so a member that searches for long may have to join again. A search that finds nothing asks for the bounds and summaries twice.
kafka-python 2.3 still throws `AttributeError` from `end_offsets` on a latest offset that is put off, as on any error that it means to retry.

**Not taken.** A first fix held only the requests of clients that name themselves. That left older librdkafka skipping, and kafka-python and kafkajs failing on the refusal.
Putting the search's cursor beside the error skips nothing, but gives records from before the time. An error that librdkafka does not retry fails every search of over 5 s.
Holding a latest offset as long would delay the requests behind it, and a consumer that starts at the latest offset misses what is published until its own is served.
