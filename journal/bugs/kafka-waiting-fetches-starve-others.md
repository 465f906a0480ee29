# Idle Kafka consumers kept any consumer of over 16 partitions from getting a record

**Fixed.** Found by an independent test of the Kafka listener.

**How it showed.** Twelve consumers waited 10 s at a time on 2,000 empty partitions. Another got none of its 20 records in 70 s.

**Cause.** A fetch kept its part of `kafka_fetches` through its long poll. Fetches of few partitions never wait for that share, so enough of them kept it spent for good.

**Fix.** A wide fetch ends its long poll within 50 ms once others wait. Narrow ones take no room from wide ones. Giving the room back during the poll was no option, since the memory is still in use.

**Test.** `KafkaRoomTest.fetchesThatOnlyWaitMakeWayForOthers`.

**Cost.** While the share is short, idle wide consumers get more empty answers.
