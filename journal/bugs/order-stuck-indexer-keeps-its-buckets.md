# A stuck indexer stops Kafka's clients until an operator moves its shards

**Fixed.** A review of the project's records found it stated in the manual. In the simulator, a sequencer whose fetches were lost kept its buckets for good.

**Cause.** The leader noticed a late indexer, but only named it.

**Fix.** If a late indexer has not moved between two checks, the leader asks another sequencer to read on from there. If that one can, the node is listed as slow, and so loses its shards and their buckets.
Moving on lateness alone was not built: a slow replay would begin again on each node in turn.

**Test.** `TopicIndexTest.theBucketsOfAStuckIndexerMove` and `theyStayIfNoOtherNodeCanReadOnEither`.

**Cost.** Kafka's clients wait about 20 s. The node gets shards again after a wait that doubles, so a lasting fault costs that again each time. An indexer that cannot store its counts is not moved. It takes format 5.
