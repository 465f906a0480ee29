# After a recovery, a POST with an Idempotency-Key is acknowledged with a position that was given up

**Fixed.** A recovery sets keys back as it does names, and its plan lists them.

Found by an independent test of the operator's tools. The repeat got 200 with position 0, and the topic was empty.

**Cause.** Only lasting names were set back. Keys are temporary names, like those of Kafka's producers, but nothing fences them.

**Fix.** Keys count as lasting in a recovery.

**Test.** `RecoveredNamesTest.anIdempotencyKeyDoesNotCountAMessageThatWasGivenUp`.

**Cost and limits.** Where lost slices leave it in doubt whether a message was given up, the repeat is stored again.
