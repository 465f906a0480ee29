# An idempotent kafkajs stores a send twice if it has not heard that a retry was refused

**Found by** an independent review of tests, after the test for a paused listener had been deleted.

**How it showed.** On real processes, a producer with a `requestTimeout` of 1 s awaited each send, and its listener was paused for 4.5 s. The record was stored twice in three runs of three.
Release 0.2 stored it once in two of two. So did this release with pauses of 12 s and 70 s, under timeouts of 2 s and 30 s, in one run each.

**Cause.** The first try is stored, and the second gets `DUPLICATE_SEQUENCE_NUMBER`, for which the client no longer waits.
The listener takes that send to have ended, so [it stores the next try](clients3-kafkajs-send-after-failed-send-dropped.md).

**Open.** That try looks the same as a new send of equal records by a program that has heard the error. Refusing both would be safe, but that program
would then fail until it sent other records. This has not been tried.

**Test.** `KafkaJsTest.andSoIsATryThatFollowsThem`, which is expected to fail.
