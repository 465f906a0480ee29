# One topic's damaged file stops `retention.bytes` for other topics

**Fixed.** It was a lead of an independent test of topics, which the simulator showed.

**Cause.** `SizeWatch` asks about many topics at once, and one failed lookup fails the question.

**Fix.** After a failure it asks about each topic by itself.

**Test.** `SizedTopicTest.anotherTopicsDamagedFilesDoNotStopIt`.

**Cost.** While a topic fails, each round has one more request for each topic that was asked about with it.
