# A record can arrive while its Kafka topic is deleted, and a topic beyond topics.max can take a message

**Found by** a reading of the manual's exceptions.

**How it showed.** It has not been reproduced.

**Cause.** A deletion waits out the listeners' lease, which does not fence a record that is already on its way. The case of `topics.max` was not
looked into.

**Open.** Not tried, for lack of time.

**Test.** None yet.
