# A client of 0.4 could publish to `__weft_log` and `__consumer_offsets`

**Fixed.** An independent test of the clients found it.

**How it showed.** The messages were acknowledged, and Kafka's clients then listed `__consumer_offsets`. Nothing was lost.

**Cause.** Only this release's client, HTTP and the Kafka listener checked the names.

**Fix.** A broker refuses such a batch where it checks the right to publish, so an old client reports that it has no right to the topic.

**Test.** `ReservedNamesTest`.

**Cost.** One look-up for each topic of a batch.
