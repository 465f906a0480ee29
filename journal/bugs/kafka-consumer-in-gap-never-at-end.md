# After a recovery, librdkafka at an offset beyond the last record is not told that it is at the end

**Open.** It was a lead from an independent test of release 0.5, and was reproduced with librdkafka on real processes. Nothing is lost or skipped.

**How it showed.** A recovery gave up the offsets 30 to 129, and the next record would get 130. Consumers at 31, 100, 129 and 130 were in range, rightly, but got no end of partition in 20 s. One at 30 got it at once, and those at 131 and above got "out of range".

**Cause.** The fetch's watermark is 30, one past the last record. librdkafka reports the end only when the watermark equals its offset. The partition's next record ends the case.

| Option | Why not |
| --- | --- |
| Give such a consumer its own offset as the watermark | Built. It breaks the promise that the latest offset is exact, and `KafkaOffsetsTest.afterARecoveryConsumersRepeatAndNeverSkip` failed on all four seeds |
| The same for librdkafka alone | That test would not see it, but the promise would be broken for that client all the same |
| Answer "out of range" | The default reset asks for the latest offset, and skips any record that has come meanwhile |

**Test.** `RenumberedOffsetsTest.afterARecoveryAConsumerBeyondTheLastRecordIsAtTheWatermark` is expected to fail.

**What to do.** Stop when the position has reached or passed the latest offset.
