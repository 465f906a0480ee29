# With a large table of Kafka's topics, new topics got no summaries, and their consumers passed trims untold

**Found by** an independent test of the table's [own quota](../kafka/kafka-topic-table-full-early.md), which made such a table possible.

**How it showed.** With 9,500 topics of 249 characters the listeners were restarted, and a topic of three partitions was created and trimmed. A consumer that asked for offset 3 got offset 21, and no error.

**Cause.** A listener that starts has the partitions of every topic summarized. It sent all in one request, which a node refuses above 2 MiB. Each new topic joined that request, which was refused for ever.

**Fix.** It sends 1,000 topics at a time. A piece that is refused holds up no other, since the root refuses for good those for which it has no memory.

Two other lists had the fault. One was [the topics of one creation](../kafka/many-topics-in-one-request-time-out.md). The other was a question about summaries, which passed that service's 4 MiB at about 16,300 long names,
and whose refusal was taken for that of a cluster without summaries. It now has 1 MiB of names at most. Deletions, new topics' names and questions about lag were in pieces already, and the collector's question holds the whole table in 2.6 MB.

**Test.** `LargeTopicTableTest`. On real processes the consumer now gets `OFFSET_OUT_OF_RANGE`, also if the trim takes records of all 9,500 topics.

**Cost.** Up to ten requests in turn when a listener starts, where there was one.
