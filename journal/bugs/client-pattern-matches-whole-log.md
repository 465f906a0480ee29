# A pattern matched the whole log

**Fixed.** Found by an independent test of clients and connectors.

**How it showed.** A librdkafka group with the pattern `^.*_log$` got its 10 records twice, and another topic's too.

**Cause.** `__weft_log` was listed among all topics, marked as internal. Java's consumer heeds that mark, and librdkafka does not.

**Fix.** It is in no listing. A client that names it still gets it.

**Test.** `KafkaAdminTest.theWholeLogIsInNoListingButCanBeNamed`.

**Cost.** Tools that choose from the listing, such as `kafka-topics --describe`, no longer show it.
