# kafka-python 2.0.6 with a client id of its own can stay short of a partition's latest offset

**Found by** an independent test of [the fix for kafka-python 2.0.2](empty-batch-ends-kafka-python.md), which caused it.

**How it showed.** Where no record lies just below a partition's latest offset, the consumer's position reaches that offset only with the next record. A program that reads until then waits. Nothing is skipped.

**Cause.** The empty batch that moves consumers there ends 2.0.2, so it is kept from all that fetch as 2.0.2 does. The later releases of 2.0 do, though they can take it.

**Why 0.3 left it.** No listener can tell them apart. Under one `client_id`, the `ApiVersions`, `Metadata`, `ListOffsets` and `Fetch` requests of 2.0.2 and 2.0.6 were the same, byte for byte.
With its default client id 2.0.6 gets the batch, and so do 2.1.1 and 2.3.0 under any, since they send version 10 of `Fetch`.

**Fixed in 0.4.** With [dense offsets](../../dense-offsets.md) a record always lies just below a latest offset, or the partition is empty. So the empty batch is gone, and the guess at the client with it.

**Test.** `KafkaOffsetsTest` checks that of every latest offset, also during an upgrade, after a recovery, and for a limited user of `__weft_log`.

**Not taken.** Undoing that fix would end every consumer on 2.0.2 that has a `client_id` and comes to such an offset. This holds up only programs that wait for the offset.
