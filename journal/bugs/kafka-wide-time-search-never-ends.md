# A Kafka search by time over a few hundred partitions never ended

**Fixed.** Found by an independent test of the Kafka listener.

**How it showed.** One `offsetsForTimes` for 400 partitions had no answer after 131 s and four closed connections.

**Cause.** A scan stays at a place for 500 ms, so about 200 places fitted into a request's 25 s. The retry read the same ones again.

**Fix.** A scan may move as soon as a search is done with its place. `SearchCache` also keeps each partition's last answer, for as long as the log surely has that record. Its keys now name the history too.

**Test.** `KafkaRoomTest.aSearchByTimeInManyPlacesOfTheLogEnds`.

**Cost.** The cache has half the room for empty ranges.
