# One Kafka consumer of very many partitions ran its listener's node out of memory

**Fixed.** Found by an independent test of the Kafka listener.

**How it showed.** A consumer read 36,864 partitions with one record of 10 bytes each, and a node of 1 GiB ended.

**Cause.** Each partition's first record took a buffer of 16 KiB, but only the bytes written counted in `kafka_responses`.

**Fix.** `PartitionResponse` counts the size of its buffers, which begin at 256 bytes.

**Test.** `KafkaRoomTest.aFetchOfManyTinyRecordsKeepsWithinTheMemoryForResponses`. With 1 MiB for responses, the fetch took 31 MiB before.

**Cost.** Up to three more small copies for each partition of a fetch. Responses are smaller while the share is short.
