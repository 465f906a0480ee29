# After node 1's restart, a producer of Java's client 2.0 stayed at the stand-in

**Found by** an independent test of [the fix that gives kafkajs one leader id](kafkajs-sendbatch-split-between-homes.md), which caused it.

**How it showed.** After a clean restart of node 1, such a producer got nothing more acknowledged once its writer had to be opened again.

**Cause.** That client asks for metadata as kafkajs does, so it was told that the id 1 had node 2's address. It keeps an open connection when an id's address changes. Node 2 refused it as the wrong leader, and metadata named the id 1 again.

**Fix.** A listener closes the connection when it refuses, as the wrong leader, a client that may have been told of a home.

**Test.** `KafkaJsHomeTest.aFormerHomeClosesTheConnectionOfAClientThatItRefuses`.

**Cost.** sarama without idempotence cannot be told apart, and connects again after such a refusal too.
