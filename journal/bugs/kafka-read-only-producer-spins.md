# The idle Kafka producer of a user who only reads sent 2,000 requests a second

**Fixed.** An independent test of the clients found it. [A fix](rights-small-gaps.md) had caused it, and no release has it.

**How it showed.** A Kafka Streams program that only reads, run by a user without `--publish`, sent 48,388 requests from its producer in 25 s. With 0.4 it sent 6.

**Cause.** The listener refused such a user a producer id. Streams always opens a producer, and Java's client asks again at once after `CLUSTER_AUTHORIZATION_FAILED`.

**Fix.** The refusal is undone. An id lets nobody store anything, since the right to each batch's topic is checked. A delayed refusal was not taken, since it would still be repeated for as long as the program runs.

**Test.** `KafkaUsersTest.aUserWhoOnlyReadsGetsAProducerIdButStoresNothing`, which replaces the test of the refusal.

**Cost.** As in 0.4, any user can make a listener open a publisher and close it.
