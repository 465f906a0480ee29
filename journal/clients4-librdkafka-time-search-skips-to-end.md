# A librdkafka consumer that started at a time started at the end, if the search took over 5 s

**Found by** an independent test of the clients.

**How it showed.** After 12 million compressed messages, `kcat -o s@TIME` and confluent-kafka's `assign(offsets_for_times(...))` got none of the 100 records since then, and no error. Release 0.2 does the same.

**Cause.** The listener refused an unfinished search every 5 s, with `LEADER_NOT_AVAILABLE` and the offset -1. librdkafka asks again, adds each answer's rows to one list, and reports the first. To it, -1 is the end.

**Fix.** A client that may be librdkafka gets no such row. Its search goes on for 30 s, and then its connection is closed, after which it asks again or fails aloud. Progress is kept every 5 s, also for other requests.
Any client that names itself and is not Java's is treated so. Taking another for librdkafka does no harm, since waiting and a closed connection are right for all.
A request that fails as a whole gets `NOT_LEADER_OR_FOLLOWER`, which librdkafka reports and does not retry.

**Test.** `KafkaSearchTest.librdkafkaIsNeverRefusedButWaitsOrLosesItsConnection`.

**Cost.** Other requests on that connection wait for up to 30 s. A search goes on for that long after its client has left.

**Left.** Versions of librdkafka that do not name themselves, which are from before ApiVersions 3, are still refused.
