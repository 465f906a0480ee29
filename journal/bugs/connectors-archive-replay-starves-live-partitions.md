# A Kafka consumer that replays the archive hardly gets its other partitions' records

**Fixed.** A fetch is filled in the order of its request.

Found by an independent test of the clients. Under a read quota, a consumer got 5 of 20 live records in 35 s, beside 10,000 old ones.

**Cause.** Partitions in the archive were always read first, and took all the room.

**Fix.** The partitions that come before the first of them are read first. Clients rotate that order.

**Test.** `KafkaArchiveFaultsTest.aFullFetchIsFilledInTheOrderOfItsRequest`.
