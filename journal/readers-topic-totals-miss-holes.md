# After a broker is killed, a topic's total can be too low

**Found by** an independent test of readers.

**How it showed.** One node of three was killed while a topic got 20,000 messages. `Log.topicTotalsAsync` said 18,632 to 19,218,
still after 30 s.

**Cause.** What a killed broker had not reported is a hole in the summaries. Holes were read only in a cluster with Kafka topics,
or once the root's leader had been asked for a summary. A question about totals did not count.

**Fix**, in part. Asking for totals has the holes read too, so the total catches up.

**Open.** The total is too low, with no sign of it, until the hole has been read, and for good if the hole is trimmed first. From
reading, it also leaves out the newest messages while the brokers' tallies do not add up, so it can fall between two calls. Use
it for rates, and not to account for messages.

**Test.** `CountsAfterFaultsTest.aTopicsTotalTakesInWhatKilledBrokersHadNotReported` passes.
`aTopicsTotalKeepsWhatWasTrimmedBeforeAnybodyAsked` is expected to fail.

**Cost** (reasoned). Asking for totals can start the same background read as asking for a lag. No format changes.
