# One Kafka request of legal size stopped the node that got it

**Found by** an independent test of leads on the Kafka listener.

**How it showed** A DescribeConfigs of 4 MB that named one topic 500,000 times ended each node with `OutOfMemoryError`. A Produce
of 33 MB with empty entries did the same, and one that named a topic 160,000 times held a thread for over 50 s.

**Cause** `kafka_requests` counted a request's bytes, but an entry takes a hundred times as much once it is parsed and answered.
Repeats multiplied answers, and Kafka's keyed lists take quadratic time when keys collide.

**Fix** `RequestParser` counts each list's length before its entries are made. A request with few is parsed at once, one with
many waits its turn for memory, and one that would take over 64 MiB closes its connection. So does a list of 16,384 entries,
except in a fetch. DescribeConfigs and OffsetFetch answer a repeat once. Every large answer about topics or groups waits for
`kafka_responses`, as only metadata did. The count relies on Kafka's parsers asking what remains after each length, which the
tests would notice changing.

Lookups of groups and offsets also reserve a fixed amount before they read, since a request of 20 bytes can bring a MiB, and hundreds of
connections could each have held one. That case was reasoned. Its test shows only that lookups which take turns are all answered.

**Test** `KafkaWideRequestsTest`, and the fuzz target `kafka`.

**Cost** Requests with more than about 256 entries take turns, and their first entries are parsed twice. A client that names
16,384 topics in one request is closed. Reasoned, not measured.
