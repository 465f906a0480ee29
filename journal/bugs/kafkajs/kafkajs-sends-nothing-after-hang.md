# After a listener hung and died, kafkajs reported thousands of sends as done, and none was stored

**Found by** an independent test of the fixes.

**How it showed.** Six idempotent producers with `metadataMaxAge: 5000` ran while each node in turn was paused, killed and restarted. 2,972 of 16,235 sends resolved with `[]` and were not in the log.

**Cause.** By its source, kafkajs sends a request with no topics if a broker's id is not the one under which it was found. The listener answered that as a success. This was not traced on the wire.

**Fix.** Such a request closes its connection. In one more run of that case, none of 15,466 was lost, 40 sends failed with an error, and one record was [stored twice](kafkajs-overtaken-retry-stored-twice.md).

**Test.** `KafkaJsTest.aRequestWithNoTopicsIsNotAnsweredAsASuccess`.

**Cost.** Those sends fail, and the application must repeat them.
