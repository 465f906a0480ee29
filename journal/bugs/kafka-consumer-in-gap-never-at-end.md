# After a recovery, librdkafka at an offset beyond the last record was told neither of the end nor that it was out of range

**Fixed.** It was a lead from an independent test of release 0.5, and was reproduced with librdkafka on real processes.

**How it showed.** A recovery gave up the offsets 30 to 129, and the next record would get 130. Consumers at 31 to 130 were in range, rightly, but were never told that they were at the end. So `kcat -e` would wait for ever.

**Cause.** The fetch's watermark was 30, one past the last record. librdkafka reports the end only when the watermark equals its offset.

**Fix.** A consumer that has caught up and stands above the latest offset gets its own offset as the watermark. "Out of range" would have sent it back or to the end, though it has lost nothing.

**Test.** `RenumberedOffsetsTest.aConsumerInTheGapBeforeTheNextOffsetIsAtTheEnd`.
